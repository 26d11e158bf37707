# An upgrade that only a gone node has stored stops intact partitions (row 400, closed later)

**Found by** the author of the [fix for row 215](row-215-rebuild-at-version-2-forgets-the-heard-disks.md), in the simulation. That fix introduced it.

**Symptom.** All nodes but one are off from before `upgrade finalize` until the metadata is lost, and the rebuild lacks that one. When it returns, each proven partition
stops and needs an approval. The approval keeps every write.

**Cause.** The rebuild ran at cluster version 2, and stored nothing that tells these disks from images.

**No fix has been tried.** Without that evidence, the alternative is the unreported loss of row 215.

**Test.** `TestUnheardUpgradeStopsIntactPartitions` is marked as an expected failure.
