# A rebuild proved an abandoned history

**Found by** an independent test of the metadata service. After an approval had restarted a partition on D, E and F, `meta rebuild --gone
D,E,F` reported that nothing needed an approval, and served the old history.

**Cause.** The rebuild assumed that any later record reaches a copy of the earlier one. An approval breaks that.

**Fix.** Relocations are synced by a quorum of nodes before they take effect. [The design](../unheard-nodes.md) has the options and a wrong
guess.

**Cost.** A relocated partition accepts no write while fewer than a quarter of the nodes are up.

| Requirement | `TestIncident59...` |
| --- | --- |
| The rebuild waits for every named node | `RebuildWaitsForTheNodesOfEveryFile` |
| No proof while unheard nodes can hold a later history | `GoneNodesMayHoldALaterHistory`, `EmptyNodesCountAsUnheard`, `RebuildWithoutTheNodesOfAnApprovedRestartProvesNothing` |
| Two gone nodes cost only their own partitions, and `--dry-run` shows that first | `TwoGoneNodesCostOnlyTheirOwnPartitions` |
| A relocation waits for the quorum, which follows a shrinking cluster | `RelocationWaitsForAQuorumOfNodes`, `LowerQuorumNeedsTheFormerOne` |
| A wrongly named node is a witness again | `WronglyNamedNodeIsAWitnessAgain`, `WronglyNamedNodesBringTheLaterHistory` |
