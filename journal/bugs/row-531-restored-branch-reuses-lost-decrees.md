# Writes on a restored branch hide a loss from its report (row 531, closed later)

**Found by** an independent test of the fix for row 490, on real processes.

**Symptom.** The case of row 490, but clients write while the restored service runs. The rebuild finds the images, but the 73 to 75 lost receipts of four partitions are
outside every report. One partition lost decrees 11 to 28, and its report started at 76.

**Cause.** `restorePartitions` starts the report after the committed point of the chosen branch, which has reused the lost decrees, and sometimes the ballots.
`addReportsForEarlierProofs` needs skipped terms, and a restored service skips none.

**Attempt.** A report from decree 1 for each partition of a disk that the rule of row 490 exposes. It needs a second approval even if nothing was written, so
`TestRebuildFindsDisksThatReplacedARunOfBothBranches` fails. By reading, it would also stop the intact disks of row 492, and it misses a peer that returns later.
It was dropped. An exact report needs the decree at which the branches fork.

**Test.** `TestWritesOfARestoredBranchHideALossFromItsReport` is marked as an expected failure. It requires that the restored branch's last write is kept.
