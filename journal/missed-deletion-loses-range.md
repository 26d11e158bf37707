# A copy that missed a deletion lost the block's whole range

**Found by** an independent test of [the fix for gaps](row-079-compaction-erases-intact-keys.md).

**Symptom.** A deletion took 36 keys. A copy that had missed it and one checkpoint was then approved, and 17,465 more answered `DAMAGED`.

**Cause.** A deletion applied only to the checkpoint with its digest. Any other lost the range, which the first fix had made much larger than the deleted set.

**Fix.** An older checkpoint that has the block's table applies the deletion. It would delete other keys than the primary if a newer table had copies of the
block's records. So the primary must have no gap above the block, and the copy no input of an unfinished merge.

**Tests.** `TestOlderCheckpointWithTheTableAppliesADeletionExactly`, `TestDeletionAppliesByFileOnlyIfNoNewerTableHasItsRecords`. The first case loses no further key.

**What remains.** A copy without the table has no filter, and still loses the range (`TestCopyWithoutTheTableOfADeletionAnswersNothingWrong`). The diagnosis
now says so, and the values go to quarantine. A deletion could carry a small table's whole filter; that was not built.

**Cost.** One field of a deletion, from cluster version 3 on.
