# A second rebuild reports an unacknowledged write of a gone primary (row 513, closed later)

**Found by** a simulation written for the fix of [row 510](row-510-gone-primary-prepares-after-an-approval.md).

**Symptom.** A gone primary prepared a write after the approval. The metadata was lost again before it returned, and the next rebuild heard it. The partition stopped for a second approval.
No acknowledged write was missing.

**Cause.** The list of the copies that answered the approval's fence is only in the metadata's history. Without it, the write counts as possibly acknowledged.

**Not fixed, and not attempted.** The seal would have to store that list.

**Test.** `TestSecondRebuildReportsAnUnacknowledgedWriteOfAGonePrimary`, an expected failure.
