# A slow clock hides the writes that follow an approval (row 422, closed later)

**Found by** a review of the fix of [row 244](row-244-approval-covers-later-writes.md). After an approved rebuild, the replaced members' disks returned and served three writes with the gone
nodes, on clocks that were an hour behind. The nodes then joined the rebuilt service. The writes went to quarantine, and the partition served without them. With correct clocks it stops with a report.

**Cause.** Only the wall time tells a write that follows an approval from one that the approval gave up.

**Open.** The two services exchange no message, so the disks look the same as if the writes had preceded the approval. The only rule without a clock reports every
committed entry that an approval voids, and would stop the partitions of each gone node that returns. It was not implemented.

**Test.** `TestSlowClockHidesTheWritesThatFollowAnApproval`, an expected failure.
