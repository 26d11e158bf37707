# A stale write set made a rebuild refuse the current disk (row 364)

**Found by** an independent test of the rebuild. A node started once on an empty mount point, a peer stopped, and the node got its disk back.
`meta rebuild` heard every node, listed that one as unheard, and needed approvals for 4 of 4 partitions.

**Cause.** `mergeDumps` refused a disk whose generation was below that of any heard write set, even a superseded one.

**Fix.** A write set no longer counts if the disk has seen its revision, and the disk's own definition lists that generation as replaced. The named runs are
still compared, as in [row 363](row-363-returned-peer-exposes-a-resumed-disk.md), whose limit applies here too.

**Test.** `TestRebuildAcceptsADiskThatHasResumedItsGeneration`. On real processes the rebuild needs no approval.

**Cost.** None found.
