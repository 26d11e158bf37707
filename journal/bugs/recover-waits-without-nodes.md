# Recovery waits for the archive without a live node

**Found by** an independent test of the operator's tools. With an archive and no live node, `recover` took 61 s and reported partitions in progress. Each `diagnose` took 3 s.

**Cause.** Only nodes read the archive, and the wait for such a read counted as progress.

**Fix.** No phase counts as advancing, and no diagnosis awaits the archive, while every node is known to be dead. An approval still awaits the read.

**Test.** `TestRecoverAwaitsNoArchiveReadWithoutALiveNode`.
