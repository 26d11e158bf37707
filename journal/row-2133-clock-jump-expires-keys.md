# A short jump of the clocks deletes every key with an expiry (row 2133)

**Found by** an independent check against public reports of other systems' bugs.

**Symptom.** All clocks were a year ahead for 5 s. 500 keys that were due in 90 days expired, and a restore to a time before the jump lacked them too.

**Cause.** The cluster time followed any step of the median. A restore started at the highest cluster time of the archive, whatever `--time` was.

**Fix.** The leader compares the median with its monotonic clock. It records a step of over 3 s as a jump, runs on its monotonic clock
meanwhile, and raises `clock_jumped`. Nodes date their entries by the leader's time, so the jump reaches neither the archive nor a loss report. Each node also reports how far that time is from
its wall clock, from which a new leader inherits the jump. `salvor clock confirm` accepts it.

A jump across a start of everything cannot be told from an outage. For that case, `restore --time` refuses an archive whose cluster time is in the future, and `--cluster-time` chooses.
No object tells whether the lead arose before the restore point, once the batches are deleted.

The ignored clocks can be the right ones. So nodes mark such a period in the archive, and delete the marker only if the clocks return. A restore to a marked time asks which clock is meant.

**Wrong guesses.** The first version had no markers. In a rerun of row 2132 it restored 500 of 1,600 keys without an error, as it does if the leader's first agreement falls into the jump.
Holding from the first agreement: the median of three clocks that all differ counts as agreed, and was then held against the first two that did agree.
Letting nodes vote with the time that they got from the leader: each renewal would add its delay.

**Tests.** `TestJumpOfAllClocksInARunningClusterDeletesNothing`, `TestRestoreIsExactAfterJumpsOfTheClocksInARunningCluster`, `TestRestoreBeforeAJumpAheadKeepsTheKeysThatTheJumpHasExpired`.
Two older tests that let time pass by a jump now confirm it.

**Cost.** A cluster that starts with most clocks wrong needs `clock confirm` after their correction. Ignoring a jump needs cluster version 5.
