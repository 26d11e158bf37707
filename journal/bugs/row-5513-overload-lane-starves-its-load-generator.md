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
Each drill's limits and workload, and the busy loops, are unchanged, but the lane's overload is milder.

**Check.** A non-author accepted the separate session, and found the limit of five weaker than the former test. So all drills ran at once again at c24cc38e, on four cores beside the busy loops:

| Condition | Runs | Result | The load generator's threads, in all |
| --- | --- | --- | --- |
| No further load on those cores | 4 | Three passed. In one, `large writes on slow disks` reached 18.4 of its required 20 writes a second | Ran for 27 to 42 s, and waited 410 to 850 s for a core |
| A real-time process takes 35% of each core, as the host has done | 3 | None had finished after four minutes | Ran for 7 to 21 s, and waited 470 to 1,330 s |

The result thus depends on the CPU time of the test's own process. The limit of five stays. The `tests` and `race_processes` lanes still run all drills at once, without busy loops.
