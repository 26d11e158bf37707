# A replay skips a damaged entry's write in a table, and a purge deletes it (row 450)

**Found by** an independent test of the operator's tools, on real processes. Decree 51 was damaged on both backups and approved. The primary returned with
a checkpoint at decree 101. `quarantine replay` listed no write, and `purge` deleted the last copy without `--force` (3 of 3 runs).

**Cause.** `FindCheckpointLoss` required the checkpoint to end at or before the report's `last_decree`, which for the sources `witness` and `seal` is the last
damaged decree. The purge took every write that no report matched as redundant.

**Fix.** A checkpoint also matches if it ends between the first damaged decree and the end of the best copy. Independently of the reports, a purge now compares each
committed write that a replay skips with the partition. It keeps the items if the key was last changed before that decree and lacks the write's effect.

**Tests.** `TestCheckpointThatEndsAfterTheReportSuppliesADamagedEntry`, `TestCommittedWriteOutsideTheReportsIsComparedWithThePartition`. On real processes the write is
now applied (3 of 3 runs). The comparison alone kept the item of row 451, against servers without that fix. Expired and deleted keys did not block a purge.

**Cost.** A purge without `--force` reads every item, and sends a read for each committed write outside the reports. An unreadable item needs `--force`.

**Limits.** The reports alone still decide for a write in flight, a table without decrees, and an absent key whose later delete a merge may have erased.
Both backups had fetched the table with the write, but not installed it. Such a table is no evidence, so the recovery still needs the approval.
