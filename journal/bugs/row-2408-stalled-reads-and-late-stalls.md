# Row 2408: stalled table reads, and a hung disk after slow commits

Found by an independent test of the stated limits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With each read of a table delayed by 600 s, every `GET` failed, and the partition stayed healthy | Only the log and the file check were timed | A single read that has run for the stall timeout counts as the node's disk delay |
| After commits of 16 s on all nodes, one hung disk stopped writes for 41 to 58 s | The node waits for three times its last commit. The leader had no other delay to compare, since the peers were idle behind it | A node whose sync or read has run for the stall timeout asks its peers to time their disks |

Both use the leader's rule for slow disks, which blames nobody if many nodes are slow. A stalled read could instead have made the disk unusable, like a stalled log. That lost because
it is a local verdict: a stall of shared storage would take every node out of its write sets. Timing whole lookups lost too, since a large one on a slow disk takes long without any stall.

**A regression.** An independent test of this fix delayed the table reads of all nodes, whose syncs stayed fast. The node that clients read from was impaired, since its peers timed only a sync.
They now also read one sector of a table (`TestStalledReadOfAPeerCausesAReadOfATable`).

**Tests.** `TestStalledTableReadCausesAFailover`, `TestHungDiskAfterSlowCommitsIsComparedWithItsPeers`, `TestDelaysOfAllNodesImpairNone` and `TestMonitorCoversEachReadOfALookup`.
On real processes, reads succeeded again within 10 s of their stall. Writes resumed 24 s after the hang, which includes the last slow sync of the peers.

**Cost.** Two atomic additions for each read of a file. Idle peers of a stalled node sync up to five times a second.
