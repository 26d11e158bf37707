# A failed write of salvaged tables lets an approval delete archived keys (row 328)

**Found by** an independent reading of the fix of row 313, and shown in the simulation. The primary lacked file descriptors for 3 s after an approval. The archive
supplied the keys, the write of their table failed, and the block was deleted. A failed sync or a full disk did not show it, since another node then takes over.

**Cause.** The last attempt before a deletion counted only failed reads. A salvage whose output was not written, not flushed or discarded looked like a donor without the keys.

**Fix.** If a salvage of the last attempt has output or a local error, and approved blocks are still lost afterwards, the primary repeats the attempt after 1 s. This holds for every donor and token.

**Tests.** `TestApprovalDeletesNothingAfterAFailedWriteOfSalvagedTables`. It has not been run on real processes.

**Cost.** The approval stays pending while the write fails. After a partial salvage, the remaining blocks wait for one more attempt.
