# A lease outlasts a stopped monotonic clock, or a proven rebuild (row 2109, partly open)

**Found by** a review of the stated limits, from reading the code. The simulation then showed both parts.

**Symptom.** A primary was paused with its monotonic clock, as a hypervisor can do, and replaced. When it resumed, it served an overwritten value.
And a proven `meta rebuild` didn't wait for the lease of a node that answered with an empty disk, although its former machine may have been running.

**Cause.** The lease counted only `CLOCK_BOOTTIME`. The rebuild counted a node as heard if any disk answered under its name.

**Fix.** A lease must hold on the wall clock too, which guest agents and NTP set after a resumption. The rebuild counts a node as heard only if its registered disk answers.

**Tests.** `TestLeaseEndsByTheWallClockIfTheMonotonicOneHasStopped`, `TestProvenRebuildOutlastsTheLeaseOfAReplacedMachine`.

**Cost.** One reading of the wall clock for each check of the lease. After a step ahead of its wall clock, a primary asks its backups before each read, and a lone reader refuses, until the next renewal.
A proven rebuild waits one lease for one replaced disk, and the isolation timeout for more.

**Open.** While both clocks have stopped, nothing on the machine differs from a run without a pause. Only a round trip for each read could tell, which is what a lease exists to avoid.
`TestPrimaryWhoseClocksHaveAllStopped` is the expected failure. The isolation timeout still uses only the monotonic clock, so that one wrong wall clock can't end a node's service in a metadata outage.
