# One-way cuts give UNKNOWN (row 75)

**Found by** an independent test of the previous release. The node was a backup again 9 ms after the failover. With `lease=3s`, any single fault gave `UNKNOWN`.

**Cause.** The leader kept no verdict on a node, and the RESP server's timeout was fixed.

**Fix.** A node stays impaired until its probes succeed, and the timeout is at least three leases (`node-health.md`).

| Outcome | Test |
| --- | --- |
| A failover, after which the node stays out, with both leases | `TestIncident75NodeWithAOneWayCutStaysOut` |
| No `UNKNOWN` | `TestWritesThroughABackupOutlastTheCutOfAnIdlePrimary`, `asymmetric_cuts` |
| The timeout follows the lease | `TestIncident75RequestTimeoutFollowsTheLease` |

**Cost.** A healed node stays out for about 2 s, and longer after a relapse.
