# Row 2103: a proven rebuild loses the writes that followed a forced one

**Found by** an independent test of the metadata service. One rack of a cluster of 24 nodes in six racks was force-rebuilt, and acknowledged 200 writes. After a second loss of the members,
the other five racks proved the original log, and all 200 keys read as absent, with no report.

**Cause.** The forced rebuild took its quorum, 2, from the nodes that it heard. The replaced roster had a quorum of 4, and its proofs tolerate one unheard rack. The argument for a proof covered
only the service that it replaces.

**Model.** `spec/confirmation.pml` gained a forced rebuild. With the lowered quorum alone, Spin violates `one_sequence`. With the repair it finds no violation for four nodes with a lying disk,
nor for five with a rack cap.

**Fix.** The first entry of a forced rebuild has a joint roster: its own set and the replaced one. Two of its holders are then heard by any proof of the replaced log. The replaced set is the
intersection of the rosters of all fetched logs, and of the one that follows from the disks' definitions, since a small part of a large cluster may hold no log. No format changes.

**Rejected.** Keeping the former quorum for good: only the first entry needs it. Tolerating no unheard rack: every lost rack would cost an approval of each partition.

**Tests.** `TestForcedRebuildOfOneRackTakesNoWriteThatAProofWouldOmit`, and the seeded `TestEveryProofHearsTwoHoldersOfAForcedRebuild`.

**Cost.** After so small a forced rebuild, writes wait until a quorum of the former names runs. Empty nodes under those names count, and new names do not.

**Limit.** The forced rebuild must know the replaced roster. [The remainder](row-2103-missed-roster-change.md) is about nodes that have missed a change of it.
