# A leader that reached no node took the cluster down

**Found by** an independent test of the metadata service. It declared every node down, for as long as the cut lasted.

**Cause.** Leadership depended only on the links between members.

**Fix.** A node that hears no leader writes to every member. A leader that hears under half of the nodes asks its peers for their counts,
and hands over to one that hears over twice as many. No member hears nodes that are off, so they cause no election.

**Test.** `TestLeaderThatHearsNoNodeHandsOver`.

**Cost.** While most nodes are off, the leader shakes hands with its peers about once a second. Clients still get `UNAVAILABLE` from the end
of the lease until the handover.

That fix missed [two other cuts](row-187-leader-that-nodes-do-not-hear.md).
