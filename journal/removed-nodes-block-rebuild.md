# Two removed nodes left every partition of a rebuild unproven

**Found by** an independent test of the operator's tools. After two of six nodes had been removed as documented, `meta rebuild` proved 0 of 8 intact partitions.

**Cause.** Names are never removed, and each unheard one counted toward the relocation quorum that could hide a later history. That was necessary, because
a decommissioned node also counted when a relocation was synced.

**Fix.** The definition lists the nodes that count on neither side. A recommissioned node counts again only once a quorum of the others has synced the shorter
list. Simply ignoring decommissioned nodes in the rebuild was rejected: they could be recommissioned and take over a partition while every heard node is off.

**Test.** `TestRemovedNodesCostARebuildNoProof`, `TestRecommissionThatNoQuorumKnowsPermitsNoRelocation`, `TestRecommissionedNodesMayHoldALaterHistory`.

**Cost.** Two fields in the definition of cluster version 3. If only recommissioned nodes are left, a partition that moves to them accepts no write until two
other nodes are started or added.
