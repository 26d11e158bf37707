# A large approval stopped a partition's flushes

**Found by** an independent test of approvals.

**Symptom.** After the approval of 768 blocks with keys of 4 KiB, no checkpoint succeeded. Writes then stopped, also after a restart.

**Cause.** One deletion holds 256 KiB of blocks. Its flush made a gap of each other lost block of the table, with two keys each, and the manifest
exceeded its limit. Every later flush had to repeat that.

**Fix.** If those keys exceed 1.5 MiB, the flush makes one gap for each table, and copies the older records of the table's range above it. No earlier
approval covers that gap, so it has its own report.

**Test.** `TestApprovalOfManyBlocksWithLongKeysFinishes`.

**Cost.** A second approval. Until then, the absent keys between the blocks answer `DAMAGED` too. A refused manifest still raises no alarm.
