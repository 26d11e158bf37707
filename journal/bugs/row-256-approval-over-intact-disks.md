# A metadata rebuild asks for an approval over intact disks (row 256, closed later)

**Found by** the rollback schedules of the simulation. A review found that they excused it without a known issue.

**Symptom.** Every node answers `meta rebuild`, and no disk has lost a synced write. A partition still waits for an approval, which keeps the longest copy.

| Cause | Excuse in the simulation |
| --- | --- |
| All runs of a disk since the registration that the restored service knows ended before they stored a revision. The disk no longer names that run, like an image from before it | `mayResembleImage` |
| No member has stored a seal that voids entries which they all hold, so it resembles the seal of a restored service. That took two stalled disks, once in 8,000 schedules | `findUnstoredSeals` |

**No fix** was tried beyond [those for the cases that the disks can tell apart](rebuild-sees-a-false-branch.md). In these two, the rebuild has the same evidence as for an image or
a second branch, so a proof needs more on the disks, such as a longer list of runs.

**Tests.** `TestRebuildTakesAnIntactDiskWithoutARevisionForAnImage` is an expected failure for the first cause. The second has no script.
`TestRollbackSchedules` counts each use of either excuse under this number.
