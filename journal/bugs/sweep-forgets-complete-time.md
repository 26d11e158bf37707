# A sweep made a restorable time a gap

**Found by** an independent test of the archive.

**Symptom.** After the nodes had outlived the metadata quorum by about 10 minutes, `complete_until` went backwards, and `restore` refused a time that `archive sync` had covered.

**Cause.** The batches of a node without a lease list no partition. The sweep kept only the newest batch, and deleted the last that stated until when the partitions were complete.

**Fix.** That batch stays until the cutoff. **Cost.** A sweep reads at least one more header for each node.

**Test.** `TestSweepKeepsTheLastBatchWithServedPartitionsUntilItExpires`.
