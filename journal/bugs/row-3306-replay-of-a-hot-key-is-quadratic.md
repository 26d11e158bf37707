# Row 3306: a replay took quadratic time in the lost writes of one key

**Found by** an independent test of the replay, on real processes.

**Symptom.** 20,000 lost writes of one key took 12 to 21 s, and 60,000 took 129 s.

**Cause.** Each write searched all versions of its key for one of another branch.

**Fix.** That search runs once for each key, and the search for a skipped write is one pass.

**Test.** `TestManyLostWritesOfOneKeyAreCounted`. On real processes 20,000 writes took 0.6 s (one run).

**Cost.** None.
