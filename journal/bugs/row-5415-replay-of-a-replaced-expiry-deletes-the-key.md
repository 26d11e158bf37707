# Row 5415: an expiry that its own transaction had replaced deleted the replayed key

**Found by** an independent test of the replay's fixes.

**Symptom.** A transaction of `SET k v EXAT t` and `PERSIST k` was lost, and replayed after `t`. The key was then absent, and the outcome `applied`.

**Cause.** The `SET` ran with its passed expiry. The replay noticed a missing key only if that had been absent before.

**Fix.** Such a transaction is `undecidable` if its key ends absent although the expiry that it has left has not passed.

**Test.** `TestOnlyAnAssignmentSupersedesALostWrite`. The finder's script passes.

**Cost.** None.
