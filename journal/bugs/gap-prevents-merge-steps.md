# After an approval, deletes freed no space

**Found by** a review. On real processes with 195 MiB of tables and 40 MiB free, deleting half of the keys freed nothing in 25 s.

**Cause.** A partition with a gap was merged only at once, which needs room for all of its tables. The rewrite of the damaged file also splits its run, so one step would have
held every file before it.

**Fix.** A step reads through the gaps, and replaces only its own files. The gaps stay until the last step. The steps also follow the first part of a split run.

**Tests.** `TestDeletesFreeSpaceInAPartitionWithAGap`, `TestStepsOfAFullMergeWithGapsChangeNoAnswer`. The first case now ends with 97 MiB.

**What remains.** A salvage of a gap that lies below all files makes its table the oldest run. The next full merge then has one step. No cost is known.
