# An approval that waits for a slow archive stops flushes and writes (row 329)

**Found by** an independent test of the fix of row 314. Each read of the store took 8 s, and a client wrote 5 MB/s. From about 45 s after the approval until the salvage
ended, the partition refused every write, because its checkpoints lagged. Nothing was lost.

**Cause.** No job could start during an approval. Only its last phases, from the reading of the filters on, need a fixed checkpoint.

**Fix.** Flushes run during the last repair and salvage. Merges run once the repair has ended, since they could remove its file. A first version still stopped
flushes while the holders were asked again. A flush can now make the primary discard a salvage's output, and the fix of [row 328](row-328-failed-write-of-salvaged-tables.md) then repeats the attempt.

**Tests.** `TestFlushesContinueWhileAnApprovalAwaitsASlowStore`. `TestApprovalDeletesABlockDuringContinuousFlushes` shows that flushes do not starve a deletion.
On real processes the same load had no refused write in 170 s, and the block was salvaged.

**Cost.** None measured. The write of the salvaged tables still delays flushes ([row 332](row-332-salvage-delays-flushes.md)).
