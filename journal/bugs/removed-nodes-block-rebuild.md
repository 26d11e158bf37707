# Two removed nodes leave every partition of a rebuild unproven

Open, as known issue 280.

**Found by** an independent test of the operator's tools. After two of six nodes had been removed as documented, `meta rebuild` proved 0 of 8 intact partitions.

**Cause.** Names are never removed, and each unheard one counts toward the relocation quorum that could hide a later history. A decommissioned
node can be recommissioned and take over a partition while every heard node is off, so the rebuild cannot simply ignore it.

**Failed fix.** The definition listed the nodes that counted on neither side, and a recommissioned node counted again once a quorum of the others had
synced that. That [lost writes](restored-definition-hides-relocation.md) after a restore of the members, and was reverted. Intersecting the lists
of all heard disks was rejected: a restored service can decommission the nodes that hold the later history, and overwrite the list on every heard disk.

**Second attempt.** A prototype ignored each node that every heard disk lists as decommissioned. It removed the symptom, passed the two existing
tests of recommissioned nodes, and lost an acknowledged write in a new one: after a documented removal, the members and the removed nodes return from earlier
backups while the others are off, and an approval moves the partition to them. The heard disks are then those of an ordinary removal, so no rule over them
separates the cases. An acknowledgement from the removed node, or a quorum for recommissions, would not help either: the nodes had synced their removal,
and nothing was recommissioned. Only the operator knows which case applies, and the approval says so. The prototype was dropped.

**Tests.** `TestRemovedNodesCostARebuildNoProof`, an expected failure, `TestRecommissionedNodesMayHoldALaterHistory` and `TestRemovedNodesMayHoldALaterHistory`.
