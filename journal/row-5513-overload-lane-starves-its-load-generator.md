# The overload lane starved the drills' load generator (row 5513)

**Found by** CI, twice. Up to eight drills failed together, most in `fill` or `preload`, with "no response before the timeout". The nodes that were examined had answered within about 0.1 to 0.4 s.

**Cause.** With scheduler autogroups, each session gets one share. Each of the drills' 130 processes has its own. The test process, which sends the load of all drills, shared one with four busy loops,
the consensus tests and the other lanes, and got 5 to 10% of a core.

| The lane's drill and consensus tests, on four cores | Consensus tests | Drills |
| --- | --- | --- |
| 76fac1a5, f66cd54d | Overlapped the drills, and took 203 and 308 s | 2 and 4 failed |
| 3dfc3615, 51400f9b, 92efc049 | Ended first, in 50 to 54 s | Passed |

Three more runs were stopped unfinished. So the failure is older than those commits.

**Fix.** The drills run alone, in a session of their own. That did not suffice: some still failed in a full run. On four cores, five drills now run at a time, as they already did on fewer.
Each drill's limits and workload, and the busy loops, are unchanged, but the lane's overload is milder. No non-author has checked this change.
