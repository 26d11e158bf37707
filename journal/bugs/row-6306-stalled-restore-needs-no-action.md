# Row 6306: `diagnose` said that no action is needed for a restore that could not finish

**Found by** an independent test of the operator's tools.

**Symptom.** After a `restore` that was interrupted between its two requests, and during one into disks that were too small, `diagnose` said "Failing over ... no action is needed".
In the first case, `recover --dry-run` exited with 0.

**Cause.** Every proven partition without a known obstacle counted as a failover, as in [row 2308](row-2308-paused-rebuild-needs-no-action.md).

**Fix.** The first case has the cause `awaits_restore`, with its command. In the second, the summary quotes the condition of full disks or of a hindered rebuild.

**Tests.** `TestPartitionThatWaitsForARestoreOrForSpaceIsNoFailover` and `TestNoPartitionServesBetweenTheRequestsOfARestore`. The finder's script passes.

**Cost.** One field in a diagnosis, and one in its summary.
