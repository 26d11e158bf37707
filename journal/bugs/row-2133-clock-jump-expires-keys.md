# A short jump of the clocks deletes every key with an expiry (row 2133)

The rules for the running cluster have since been [replaced](row-2133-clock-invariant.md).

**Found by** an independent check against public reports of other systems' bugs.

**Symptom.** All clocks were a year ahead for 5 s. 500 keys that were due in 90 days expired, and a restore to a time before the jump lacked them too.

**Cause.** The cluster time follows any step of the median. A restore started at the highest cluster time of the archive, whatever `--time` was.

**Fixed: the restore.** `restore --time` refuses an archive whose cluster time is in the future, and `--cluster-time` chooses. No object tells whether the lead arose before the restore point,
once the batches are deleted. `TestRestoreBeforeAJumpAheadKeepsTheKeysThatTheJumpHasExpired` shows it.

**Fixed: the running cluster.** The leader keeps a *trusted clock*, which follows the median no faster than a monotonic clock can drift. While the two differ by over 3 s,
only the earlier one is committed, and a relative expiry counts from the later one. Estimates and the times of entries follow the wall clocks as before, so the archive needs no marker,
and a wrong trusted clock can only refuse or delay. A new leader takes the trusted clock from the nodes, choosing among the recent ones the nearest to the wall clocks. The metadata stores the size of a jump ahead for a restart.

**Tests.** `TestNoHistoryOfTheClocksExpiresAKeyEarly` draws jumps both ways, corrections in steps, wrong starts, elections and restarts. `clock_jump_test.go` has one script for each rule.
The scripts of the ten bugs below pass on real processes. Three that read a due key during a jump ahead now accept `TRYAGAIN` there, and read it after the correction.

**Cost.** Due keys are refused during a jump ahead. A relative expiry that is set during a jump can pass up to 15 h late. A correction by over a minute needs `clock confirm`,
unless it follows a restart of the whole cluster within 5 minutes, and is at most 15 h ahead. Such a jump is accepted after 5 more minutes, also if it is wrong. Two fields each in heartbeats and assignments, and one in the metadata, need version 5.

**Not fixable.** Clocks that are ahead when every process starts are indistinguishable from a longer outage, whose time must count.

| Option that lost | Why |
| --- | --- |
| Accept any jump after some minutes | A wrong time source can last for hours |
| Run the cluster time by monotonic clocks alone, and store its distance from the wall clocks | Every absolute expiry, export and restore would need a conversion, and keys would be served after their time |
| Refuse every relative expiry during a jump | An ordinary correction would stop those writes |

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

**The invariant of the present fix.** While two times are in dispute, neither may destroy a key: only the earlier one is committed, a relative expiry counts from the later one, and a key that is due between them gets `TRYAGAIN`.
