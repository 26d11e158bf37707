# After two approvals, a replay applied an older write

**Found by** an independent test of the replay, before its release. It wrote an old value over a newer lost one, or brought a deleted key back.

**Cause.** It ordered a whole checkpoint by its end, so the checkpoint's old keys went before the newer entries of an earlier loss. It also never
saw the checkpoint's deletes.

**Fix.** It reads all checkpoints together in key order, and compares each key's writes by their own decrees. A write whose decree is only bounded
wins only over those that its checkpoint includes. Otherwise the key is `undecidable`.

**Test.** `TestEntryOfAnEarlierApprovalIsOrderedByKeyAgainstACheckpoint`, and `TestEachKeyGetsItsNewestWriteOrAReview` on random histories with
three approvals. The latter refuted the first fix, which took two checkpoints that both lack a key for the same delete. The final one passed
100,000 histories, and both forms of the first case. **Cost:** every distinct checkpoint is read, not only the newest of each loss.
