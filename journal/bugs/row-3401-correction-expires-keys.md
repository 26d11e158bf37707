# The correction of an inherited jump expires every key (row 3401)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md), which had caused it.

**Symptom.** Two of three clocks jumped back by a day, 10 s apart, and the metadata leader changed. Their correction put the cluster time a day ahead, and 300 of 300 keys expired.

**Cause.** A leader measured jumps only once two votes were close to its time. Without those, it went on subtracting the inherited jump from clocks that had returned.

**Fix.** An inherited time is held from the start. So is any median that has lasted for 3 s, since clocks that are always seconds apart had no protection either.

**Tests.** `TestCorrectionOfUnequalJumpsAfterAnElectionDeletesNothing`, `TestJumpOfClocksThatAreSecondsApartDeletesNothing`.

**Cost.** None.

**Withdrawn.** This was a bug of the attempt on [row 2133](row-2133-clock-jump-expires-keys.md). Its code and tests were reverted with that attempt.
