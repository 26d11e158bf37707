# A rebuild trusted images that only a gone node could expose (rows 185 and 186)

**Found by** an independent test of the rebuild. Two nodes were restored from cold backups, the third copy had been off since the backup, and the one node that had
seen their later runs was in `--gone`. On real processes 20 of 40 acknowledged writes read nil, also after that node had returned.

**Cause.** The rebuild took the absence of a contradiction for a proof, even when it had heard no node that could supply one. It then kept what the heard disks knew
only in the suspended records, which a proof (185) or an approval (186) replaces.

**Fix.** The rules have two new parts.

- A partition is unproven while a member's peers outside that partition are all unheard or images.
- While a node is unheard, the state keeps each heard disk's runs, ballots and partitions. Every returning disk is compared with them, even one that is itself no
  witness. An exposed image is stored, and each of its partitions gets a loss report; one that has served since stops, as for a contradiction.

Reading found a sibling: what a returned disk knew of the nodes that were still gone was forgotten too, so their images could return as witnesses.

**Test.** `TestRebuildProvesNothingFromDisksThatOnlyAGoneNodeCouldExpose`, `TestReturnedDiskStopsThePartitionsThatImagesHaveProven`,
`TestReturnedImageLacksTheRunThatAnEarlierReturnedDiskKnew`. On real processes all 40 reads are now refused, with a report from decree 21 on. Without the restore,
the node's return resumes the partition with no approval.

**The option that lost.** Proving nothing while any node is gone would also close the time until its return. One dead machine would then cost 48,000
approvals without a useful bound, and it would still be no proof: the same disks result if that node is restored too, or was off.

**Cost.** More approvals in clusters of about four nodes, where one gone node is the only outside peer. The state has one small entry for each copy until the
last unheard node returns.

**Limits.** An image whose heard peers were all off or restored serves until the gone node returns. A second rebuild before that return forgets what the first had heard.

**Why no rule on the heard disks closes the rest.** Take nodes A to E, a partition on A, B and C, and a clean stop of all five, after which A and B are copied.

1. A, B and D start, and a write is acknowledged. The metadata and D are lost, and A and B are restored.
2. Nothing starts. The metadata and D are lost.

A, B, C and E have the same bytes in both, the members are empty, and the command is `meta rebuild --gone D`. A rule must therefore serve in both or in neither.
In the second, all three copies are intact and stopped cleanly. Refusing there is the option that lost, which is safe and remains possible, but no complete fix:
if D is restored too in the first execution and kept in the second, no node is gone and the bytes are equal again. Only a rebuild that never proves anything
covers that pair. This is an argument, and no further change was tried.
