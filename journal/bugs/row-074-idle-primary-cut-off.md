# A primary that is cut off while idle stays (row 74)

**Found by** an independent test of the previous release. Writes through a backup got `TRYAGAIN` for as long as the cut lasted, and `status` said healthy.

**Cause.** The leader knew only whether heartbeats arrived.

**Fix.** Nodes probe their peers, and the leader blames the fewest nodes that explain the silent links (`node-health.md`).

| Outcome | Test |
| --- | --- |
| Writable within 2 s, with an alarm | `TestIncident74IdlePrimaryThatIsCutOffIsReplaced` |
| No `UNKNOWN` | `TestWritesThroughABackupOutlastTheCutOfAnIdlePrimary` |
| Found within 2.5 s in an overload (row 149) | `TestCutIsFoundInTimeDuringAnOverload` |

**Cost.** Five probes a second for each node. They need cluster version 3.
