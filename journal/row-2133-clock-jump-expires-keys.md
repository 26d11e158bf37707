# A short jump of the clocks deletes every key with an expiry (row 2133, partly open)

**Found by** an independent check against public reports of other systems' bugs.

**Symptom.** All clocks were a year ahead for 5 s. 500 keys that were due in 90 days expired, and a restore to a time before the jump lacked them too.

**Cause.** The cluster time follows any step of the median. A restore started at the highest cluster time of the archive, whatever `--time` was.

**Fixed: the restore.** `restore --time` refuses an archive whose cluster time is in the future, and `--cluster-time` chooses. No object tells whether the lead arose before the restore point,
once the batches are deleted. `TestRestoreBeforeAJumpAheadKeepsTheKeysThatTheJumpHasExpired` shows it.

**Open: the running cluster.** `TestJumpOfAllClocksInARunningCluster` is its expected failure.

## The attempt that was reverted

In 7af9bdc6, 869c8d77, 48d5e641 and 6815d0c5, the leader took a step of over 3 s against its monotonic clock for a jump. It kept the former time and raised an alarm, until the clocks returned
or an operator confirmed. Nodes passed the jump to a new leader, and marked its period in the archive.

One independent test found five bugs in that (among them rows 3401, 3402, 3404 and 3405). After their fixes, a second found five more, none of which the earlier code has:

| Case | Result |
| --- | --- |
| The clocks start 2 h slow, and are corrected | The confirmation, or a restart, deletes the keys with an hour to live that were written since |
| The same, and then a restore | It lacks those keys, or has deletes that follow `--time` |
| The clocks start ahead, even those of two racks of five, and are corrected | The first reads delete old and new keys |
| One node misses the confirmation | An election brings the wrong time back |
| One wrong clock, and a metadata outage | Keys expire 3 to 5 s early |

The mechanism assumes that the time before a jump is the right one. After a power cut the opposite is common, so these bugs are worse than the one that it fixed.

**The invariant for another attempt.** While two times are in dispute, neither may destroy a key: only the earlier one is committed, a relative expiry counts from the later one, and a key that is due between them gets `TRYAGAIN`.
