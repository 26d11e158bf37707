# A salvage from a slow archive delays flushes (row 332, open)

**Found by** the test of the fix of row 329, in the simulation. With 12 s for each read of the store, no flush ran during the last 11 to 22 s of a salvage, with or without an approval.

**Cause.** The job that writes the salvaged tables takes the place of the flush. The trace shows reads of the archived copy of the damaged table during that job.

**Fix.** None has been tried. The job's output is valid only for the checkpoint that it started from, so a flush beside it would discard that output.

**Tests.** `TestSalvageFromASlowStoreDelaysFlushes` is an expected failure. On real processes, at 8 s for each read and 5 MB/s of writes, no write was refused.
