# A slow scan never ended

**Found by** an independent test of the clients.

**Symptom.** Beside other scans, it returned its first page forever.

**Cause.** Every call added a cursor to one queue of 4,096, in which used cursors displaced those still needed. An unknown cursor restarts its partition.

**Fix.** Used cursors are evicted first, the table holds 65,536, and each connection keeps its last one.

**Test.** `TestSlowScanAdvancesBesideOtherScans`.

**Cost.** Up to 32 MiB of keys instead of 16. A scan that changes its connection still repeats a partition if unfinished scans fill the table between two calls.
