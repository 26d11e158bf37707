# An image that had restarted often was taken for the current disk (row 211)

**Found by** a review of the fix for [row 210](row-210-drop-erases-image-evidence.md), and confirmed by a script.

**Symptom.** Two images register about 15 times with restored members, which are then emptied. The rebuild hears every node, and proves a partition that lacks
acknowledged writes.

**Cause.** A missing run was excused if it preceded the starts that the disk still lists. Such an image lists only starts of the restored branch, like an intact
disk that has forgotten the run.

**Fix.** The excuse now needs positive evidence. Each identity lists the newest revision of its last 32 leaderships. The disk must have seen a revision at or after
the entry that names the run, from that entry's leadership or from one that the naming disk has seen too. That leader had the run in its log, and has accepted
the disk as its continuation. The rule only adds images.

**The options that lost.** Longer lists of runs only move the limit. Comparing only the last leaderships would turn the peers of any node that was off into images.

**Tests.** `TestRebuildFindsImagesThatListOnlyRunsOfTheRestoredBranch`, the two for returned disks after it, `TestRebuildHearsOftenRestartedPeersOfANodeThatWasOff`,
and the guards `COMMON_LEADERSHIP` and `LEADERSHIP_REVISION` of `spec/images.pml`. On real processes, 300 of 400 writes read nil after 21 restarts of the images.
Now both images are found and every read is refused. The same restarts of intact disks leave all 16 partitions proven.

**Cost.** An identity and a heard disk grow by up to 32 revisions. On emptied members, an intact disk counts as an image if it has started 18 times since a stale record
named its run, and no longer lists a leader that the record's node has seen since. That takes 32 later leaders, or fewer if the disk was full, or crashed after
trimming its log: no identity is written just for a new leader.
