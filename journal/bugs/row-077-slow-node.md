# One slow node slows the cluster (row 77)

**Found by** an independent test of the previous release. A slow disk, a slow link or repeated pauses raised the write p99 to seconds, and all was healthy.

**Cause.** The leader knew only whether heartbeats arrived.

**Fix.** The leader compares each node's delays with the cluster's (`node-health.md`, which has the measured latencies).

| Outcome | Test |
| --- | --- |
| It loses its roles, is named, and returns, for each of the three faults | `TestIncident77SlowNodeLosesItsRolesUntilItIsWell` |
| An overload blames nobody | `TestSlownessOfManyNodesBlamesNone`, `TestBlamedNodes` |

**Cost.** The verdict takes about 6 s. In an overload, a slow node keeps its roles.
