# Row 2103: a proof omits a forced rebuild whose nodes had missed a change of the roster

**Found by** a review of the [first fix](row-2103-proof-ignores-forced-rebuild.md), and then shown in the simulation. Two of six nodes fail, and the roster changes. The members are lost, and those two are
force-rebuilt and acknowledge a write. The members are lost again, and the other four give a proof without that write.

**Cause.** The forced rebuild needs a quorum of the roster that its nodes know, and the proof tolerates unheard nodes by the newest one. Three things can make them differ.

| Difference | Outcome | Test |
| --- | --- | --- |
| The quorum has risen, or gained a rack cap | Fixed. It rises only while every node runs and has synced the definition. Before, a majority of running nodes sufficed, and none for the setting | `TestProofOmitsNoForcedRebuildOfNodesThatMissedAHigherQuorum`, `TestQuorumRisesOnlyOnceEveryDiskHasTheDefinition` |
| The nodes know the names, but no heard log or cluster file has the racks | Fixed. The forced rebuild assumes any rack cap that those racks permit, and counts only nodes with a known rack. It is refused if those are no quorum | `TestEveryProofHearsTwoHoldersOfAForcedRebuild` |
| Nodes were decommissioned | Open without an archive, because no fix exists. With one, see below | `TestProofCannotTellWhetherDecommissionedNodesWereRebuilt` |

**Why no fix exists.** Let the nodes F fail, and let G be the others. Take three executions.

1. G is destroyed with the members. F is force-rebuilt. It must take writes after the approvals, or the loss of the members with some nodes would end a cluster for good.
2. F is destroyed, and decommissioned. The members are lost. G holds every entry and is the whole roster, so its rebuild must be proven. Otherwise no cluster that has replaced a few dead nodes has a proof again.
3. F is decommissioned while it is down. G and the members lose power, and F is force-rebuilt. Then F and the members are lost, and G returns.

No message passes between F and G after the failure. So F has the same evidence in 3 as in 1, and takes writes. G has the same evidence in 3 as in 2, and is proven without them. The test runs 2 and 3.
A disk that is restored from before a rise of the quorum gives the same argument. U2 therefore keeps this case, and only this one. A node of F that returns still halts the service.

**The archive is such a message**, which the argument had overlooked. The nodes of F store their lineage there, and only a forced rebuild read it. A proof now reads it too if two or more decommissioned
nodes are unheard, and fails on a forced rebuild of a higher epoch (`TestProofOmitsNoArchivedRebuildOfDecommissionedNodes`). An unreadable archive then refuses the proof, unless the operator
waives it. The argument stands without an archive, and if F could not reach it. On real processes, 76fac1a5 gave a proof without the four writes of F. The fixed build refused it, and the forced
rebuild then had all four from the archive. Without the rebuild of F it gave the proof (one run each).

**Rejected.** Requiring `--gone` for each node that was decommissioned while down. The operator may know of the forced rebuild by then, but a cluster that has ever replaced two nodes would ask at every
proof, and the answer would be no evidence.

**Cost.** A node that is down delays a higher quorum until it returns or is decommissioned, also after a forced rebuild. A proof tolerates only as many unheard nodes as before meanwhile. Heartbeats
gain one field at cluster version 5; below that, the leader knows only that a node has applied the definition. Two tests that expected a rise with a majority now start every node.
