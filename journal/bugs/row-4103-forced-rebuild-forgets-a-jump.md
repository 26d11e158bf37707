# A forced rebuild forgets a jump of the clocks (row 4103)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md). The earlier code lost the same keys.

**Symptom.** During a reported jump of a year, every process was killed and the metadata was rebuilt with `--force`. The condition was gone, and 100 of 100 keys expired.

**Cause.** The forced rebuild took the committed time from the newest log, but not the stored jump.

**Fix.** It takes both.

**Test.** The variant `forced rebuild` of `TestJumpOfAllClocksInARunningCluster`.

**Cost.** A rebuild from a log that precedes a confirmation raises the condition again. One that finds no log has no jump to keep.
