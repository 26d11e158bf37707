# A copy that missed a deletion lost the block's whole range

**Found by** an independent test of [the fix for gaps](row-079-compaction-erases-intact-keys.md).

**Symptom.** A deletion took 36 keys. A copy that had missed it and one checkpoint was then approved, and 17,465 more answered `DAMAGED`.

**Cause.** A deletion applied only to the checkpoint with its digest. Any other lost the range, which the first fix had made much larger than the deleted set.

**Fix.** An older checkpoint that has the block's table applies the deletion. It would delete other keys than the primary if a newer table had copies of the
block's records. So the primary must have no gap above the block, and the copy no input of an unfinished merge.

**Tests.** `TestOlderCheckpointWithTheTableAppliesADeletionExactly`, `TestDeletionAppliesByFileOnlyIfNoNewerTableHasItsRecords`. The first case loses no further key.

**A copy without the table** still lost the range. A deletion now carries a key set for each file: the hashes of the keys of its ranges that keep a record, after the
file's filter if that is smaller. Such a copy deletes its other keys of those ranges. The filter alone would not do: a large table's has 2 MB, and it passes the keys
that a newer table has overwritten. Telling those by their decrees fails for records of format 1, and for those that a rewrite has copied above a gap.

`TestCopyWithoutTheTableOfADeletionAnswersNothingWrong` and `TestCopyThatPredatesTheTableOfADeletionLosesOnlyItsKeys` fail without it. On real processes, a deletion of 36 keys
had cost 7,200 more, and now costs none. Two older tests required `DAMAGED` from such a copy. They now do so under cluster version 2, and require absence under 3.

**What remains.** The range is still lost without a key set: see [the summary](row-154-summary-of-deletions.md), and the list in `docs/recovery.md`.

**Cost.** Two fields of a deletion, from cluster version 3 on, and up to 256 KiB more in a record. The primary reads a deletion's ranges once more, and flushes nothing meanwhile.
