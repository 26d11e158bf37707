# A restored service replaced a run that the lost branch had too (row 490)

**Found by** an independent test of upgrades and rebuilds, on real processes.

**Symptom.** The case of row 213, except that the two lost nodes had not restarted since the members' backup. Restored members gave their new disks generation 2
and refilled them from a stale copy. A rebuild heard an intact peer and proved 4 of 16 partitions: 74 of 400 acknowledged writes read nil, on halted and on emptied members.

**Cause.** Every comparison started from a run that a record names. Here the run was the same on both branches, and the new disk had registered after it.

**Rejected.** Comparing that run by the revision of its record: the peer's own records need not have changed since the backup.

**Fix.** A new rule needs no named run. If a heard disk's definition lacks a replacement, the new disk must be on one branch with that disk's newest entry, by the
halted log or by a chain of leaderships. `HeardDisk.FormerDisks` keeps the evidence for disks that return. The rule only adds images. `spec/images.pml` does not model it.

**Tests.** `TestRebuildFindsDisksThatReplacedARunOfBothBranches`, of whose 18 variants 15 failed without the fix. `TestStaleNodeWithoutCopiesExposesNoReplacedDisk` and
`TestRebuildHearsADiskThatWasReplacedBeforeTheBackup` guard against needless approvals. The rule also covers the scripts of three older mutants, which now name
`TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer`.

**Cost.** One appended field. On emptied members, an intact replaced disk counts as an image if a node with copies has been off since before the replacement, and no
heard disk lists that node's last leadership at or after its newest entry (row 492).
Emptied members also cannot tell on which of two branches a disk was replaced, so either counts.
