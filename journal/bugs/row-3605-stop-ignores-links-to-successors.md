# `ok-to-stop` ignored the links from the nodes to the next leader (row 3605)

**Found by** an independent test of the fix of row 2307.

**Symptom.** With both followers cut off from the nodes, `ok-to-stop` approved the stop of the leader.

**Cause.** That fix tested the links among the followers. A node's connections to them are idle too, until one leads.

**Fix.** If the leader is a target, each remaining node with a copy probes the remaining voters, and any failed pair makes the answer no.

**Tests.** `TestLeaderIsNotSafeToStopWhileANodeMissesASuccessor` and `TestNodeReportsOnlyMembersThatAnsweredAfterTheRequest`.

**Cost.** One message to each node, from cluster version 5 on. One failed link gives a no even if the partitions of that node could fail over.
