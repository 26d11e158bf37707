# A leader that reached no node took the cluster down

**Found by** an independent test of the metadata service. It declared every node down, for as long as the cut lasted.

**Cause.** Leadership depended only on the links between members.

**Fix.** A node that hears no leader writes to every member. A leader that hears under half of the nodes asks its peers for their counts,
and hands over to one that hears over twice as many. No member hears nodes that are off, so they cause no election.

**Test.** `TestLeaderThatHearsNoNodeHandsOver`.

**Cost.** While most nodes are off, the leader shakes hands with its peers about once a second. Clients still get `UNAVAILABLE` from the end
of the lease until the handover.

**Still open** (row 187). An independent test of this fix found that a leader keeps leading if it hears the nodes and they do not hear it, or if it is cut
from two of three nodes. Writes stop while the cut lasts, and none is lost. `TestLeaderThatNoNodeHearsKeepsLeading` shows the first case as an expected failure.
