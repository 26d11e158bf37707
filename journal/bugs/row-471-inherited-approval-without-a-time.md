# A seal inherited an approval without its time (row 471, and row 472, closed later)

**Found by** an independent test of upgrades and rebuilds.

**Symptom.** A loss was approved on 877d2b1, and the cluster upgraded. The partition's next write, a `DEL`, reached only a deposed primary and ended `UNKNOWN`.
`meta rebuild` over intact disks then applied it. After a further write it stopped the partition instead.

**Cause.** The fix of [row 335](row-335-inherited-approval-revives-a-write.md) identifies an approval by its time. A seal of cluster version 2 has no `ApprovalTime`,
so each seal that subsumed it looked like a new approval. The seal of a restore can lack it too.

**Fix.** In cluster version 3, a seal that subsumes such an approval stores that seal's `Time` as its `ApprovalTime`. So does an approval whose report lacks the decrees of the previous one.

**Test.** `TestRebuildKeepsASealThatHasInheritedAnApprovalOfVersion2` fails in the variants `idle` and `written` without the fix. On real processes both failed, and now pass.

**Cost.** None in formats or availability.

**Open (row 472).** If the failover also precedes `upgrade finalize`, its seal cannot store the field. The variant `version 2` is an expected failure.
Two rules need no field. Each weakens a proof, so neither was implemented:

| Rule | Defect |
| --- | --- |
| The new seal keeps the approved seal's `Time` | Only `Time` distinguishes the seals of two branches that have the same fence and position |
| The position and `LostThrough` identify an approval | Two branches can approve the same range, and one would then void a write that the other has acknowledged |
