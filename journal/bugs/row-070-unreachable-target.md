# An unreachable node stays the target (row 70)

**Found by** a recreation of other stores' public bug reports. A node that reached only the members got new copies, which never finished.

**Cause.** The leader judged a copy by its node's heartbeats.

**Fix.** An unreachable node is no target (`node-health.md`), and another copy races one that receives nothing for 5 s (`rebuild-progress.md`).

| Outcome | Test |
| --- | --- |
| Another target is chosen | `TestIncident70NodeThatIsCutOffFromItsPeersKeepsNoPartitionDegraded`, `unreachable_rebuild_target` |
| Also if only its blocks are lost, for a second or a third copy | `TestIncident70StalledCopyIsOvertaken` |

**Cost.** A false verdict copies a partition twice.
