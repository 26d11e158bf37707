# A refused write survives an approval after a metadata rebuild (row 255, closed later)

**Found** during the fix of [a loss report](report-misses-reused-decrees.md) that the simulation had shown to be too narrow. It was first recorded as a limit of
the promises. A review counted it as a bug: it breaks W and C.

**Symptom.** A primary logs a conditional write, and fails before it replicates it. A seal voids the entry, and the retry is told that its condition failed. The metadata
and both other copies are then lost. After `meta rebuild --gone` and an approval, the key has the refused value. Its decree is in the report's range.

**Cause.** Only the unheard disks have the seal, and an approval keeps the entries above the best copy's committed point.

**No fix.** A copy logs a commit after the acknowledgement. The surviving disk can therefore be the same whether its last entry was voided or acknowledged.
Dropping such entries would end this bug, and lose acknowledged writes in the common case. That option lost, and was not implemented.

**Test.** `TestRefusedWriteSurvivesAnApprovalAfterARebuild`, an expected failure.

**The two executions.** In both, primary A syncs the entry, sends it, and is killed before it logs anything else. B, C and the metadata are lost later.

1. The messages are lost. A seal voids the entry, and the retry is refused.
2. B and C sync the entry, and A acknowledges it just before the kill.

A's disk is the same. The rebuild proves neither: it gives a loss report that contains the decree, and serves only after the approval. That approval either keeps
a refused write in the first or discards the only copy of an acknowledged one in the second. Syncing each commit before its acknowledgement would not separate
them: B and C can also seal with the entry after A's kill, and acknowledge the retry.
