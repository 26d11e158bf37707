# A node that a rebuild had heard returned with writes that follow an approval (row 423)

**Found by** a simulation of a limit of [row 244](row-244-approval-covers-later-writes.md). Two nodes sent their dumps, and failed before they learned of the rebuild. Their loss was approved. They then
served three writes under the replaced members' disks, and joined the rebuilt service, which did not stop the partition.

**Cause.** Only the disks of unheard nodes were compared with the approvals.

**Fix.** If an approval has followed the rebuild, a disk that has not seen the rebuilt service sends a dump before it registers, unless the rebuild has stored its newest revision.
A heard run that has seen another term of the replaced service is refused, so that it restarts and registers.

**Tests.** `TestHeardDiskReportsTheWritesThatFollowAnApproval`, `TestHeardRunReportsTheWritesThatFollowAnApproval`. The cases were not run on processes.

**Cost.** One dump at such a registration. It needs cluster version 3. As for an unheard node, a primary that prepared entries after the approval costs a second one.
A first version also compared an unheard disk again after its merge, and so stopped a partition needlessly in one of 4,000 rollback schedules.
The disks' revisions are stored only while a node is unheard. Otherwise every run that was cut off from before the rebuild until after an approval restarts.
