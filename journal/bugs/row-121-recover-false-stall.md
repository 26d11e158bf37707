# `recover --wait` waited for a second copy, and then failed

**Found by** an independent test of the tools: exit code 3 after 56 s, with nothing dead since second 2.

**Cause.** A lone reader whose second copy was being built counted as a recovery in progress.

**Fix.** The planner does not count a new copy beside a reader. That settles the first case, which now returns 0 after 2 s, but not a stale copy that catches up slowly.
So the tool also follows read-only partitions for at most 10 s once nothing is dead, and they do not change its exit code.

**Test.** `TestRecoverAllDoesNotAwaitTheSecondCopyOfAReadOnlyPartition`. **Cost:** `recover` can return while a partition is still read-only, and says so.
