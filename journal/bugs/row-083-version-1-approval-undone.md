# A loss of decrees undid a block approval of 96aa0f9

**Found by** a review. It was first run while it was being fixed.

**Symptom.** A block was approved on 96aa0f9 while one copy was down. After the upgrade the other copies were wiped, and the stale one
was approved. All 36 absent keys returned.

**Cause.** Cluster version 1 applied an approval only to the tables. The record listed the block as approved, but not as deleted, and
an approval may also be unused.

**Fix.** Only a copy that has applied the approval knows the difference. So a primary whose checkpoint lists a block without a deletion
has a retroactive one stored, from cluster version 3 on. A stale copy treats it like an install entry of version 1. If it has the table,
it takes the keys from the table's index. Otherwise the range that the history reports becomes a lost block, or every key if the history is gone.

**Test.** `TestApprovalOfClusterVersion1OutlastsALossOfDecrees`. On real processes that start on 96aa0f9, none of the 36 keys returns.

**Rejected.** Deleting every approved block at a loss of decrees. That applies [unused approvals](row-080-unused-approval.md).

**Limit.** If every copy that has applied the approval is lost before `upgrade finalize`, no evidence of it is left. The diagnosis still says
that the keys may return.

**Cost.** One record change for each such partition.
