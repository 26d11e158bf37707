# A slow scan never ended

**Found by** an independent test of the clients.

**Symptom.** Beside other scans, it returned its first page forever.

**Cause.** Every call added a cursor to one queue of 4,096, in which used cursors displaced those still needed. An unknown cursor restarts its partition.

**Fix.** At most 4,096 used cursors are kept, the table holds 65,536, and each connection keeps its last one.

**Test.** `TestSlowScanAdvancesBesideOtherScans`.

**Cost.** Up to 32 MiB of keys instead of 16. A scan that changes its connection still repeats a partition if unfinished scans fill the table between two calls.
That takes at least the 4,096 cursors that a node promised to remember, and skips no key, so it breaks no promise.

**Wrong guess.** The first fix always evicted used cursors first. A review found that a table full of abandoned scans then forgot the cursor of a call
that was soon repeated, which did break that promise. `TestLatestCursorsOutlastAbandonedScans` shows it.
