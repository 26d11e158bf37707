# A restored cluster does not repair a block from its source

**Found by** an independent test of the operator's tools, on real processes. A block was corrupt in the source during a restore. After the intact object was put back, 36 keys stayed `DAMAGED`.

**Cause.** Once a partition was open, block requests went only to the cluster's own archive.

**Fix.** A request for a table from before the restore goes on to the source if the own archive lacks the table.
Likewise, a restored cluster without an archive of its own offered to restart a destroyed partition empty. Its report now includes the source.

**Tests.** `TestRestoredClusterRepairsABlockFromItsSource`, `TestRestoredClusterWithoutAnArchiveRecoversFromItsSource`. **Cost.** One more request to a store for such a repair.
