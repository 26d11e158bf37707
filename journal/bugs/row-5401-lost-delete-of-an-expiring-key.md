# Row 5401: the expiry of a deleted key removed later writes, and no replay listed that

**Found by** a review of [row 3307](row-3307-expiry-supersedes-a-lost-write.md).

**Symptom.** The `DEL` of a key with an expiry was lost. A later `APPEND` or `HSET` kept that expiry, which then removed the key. The replay reported `already_present`, and exited with 0.
After the lost `HDEL` of a last field, it reported `applied`, and left the old expiry on the later fields.

**Cause.** An absent key settled a lost removal, whatever had removed it. And the removal of a last element did not count as one of the expiry.

**Fix.** Both are `undecidable` unless a later write has assigned the expiry or deleted the key.

**Tests.** `TestOnlyAnAssignmentSupersedesALostWrite`, and `TestLostDeleteOfAKeyThatHasSinceExpiredIsListed` on real processes. `TestReplayWithoutAReviewLeavesTheStateOfAHistoryWithoutALoss` now keeps expiries and lets them pass.

**Cost.** More lost deletes need a review.
