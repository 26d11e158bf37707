# A metadata rebuild stopped a partition whose disks were intact

**Found by** the rollback schedules of the simulation (one in 4,000). The partition was stopped with a report of writes that were not lost.

**Cause.** The rebuild assumed that a member of the next write set has that write set's record. A member is granted its role before the record is durable,
and this one crashed in between. The old write set then looked whole, and the new record like the work of a restored service.

**Fix.** The new record names a run of that member's disk, which would have contradicted a service without the old record. That joins the two, if the new
record also has every entry that the old write set holds.

**Test.** `TestRebuildFindsNoSecondBranchInAMemberThatLacksItsNewRecord`. **Cost.** None.

## An intact disk was taken for an image

A node restarted twice, and a rollback erased both registrations. Its disk no longer named the run that the halted service knew, so all its partitions needed an
approval. A disk that has seen an entry since that run's registration is no image from before it, and is now heard (`TestRebuildHearsADiskWhoseLaterRegistrationsWereLost`).

Two cases remain open, as [row 256](row-256-approval-over-intact-disks.md).
