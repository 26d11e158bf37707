# The approval of a one-block table deleted its whole range

**Found by** an independent test of [the fix for gaps](row-079-compaction-erases-intact-keys.md).

**Symptom.** 512 bad bytes in a table of 10 updates made 10 keys `DAMAGED`. The approval deleted 29,988 more.

**Cause.** Such a table has its filter in the lost block. Reads used the filter, because its own checksum held. The first fix ignored it on purpose,
so that copies with different damage would delete the same keys. It had overlooked that one sector suffices here.

**Fix.** The deletion carries up to 256 segments that lie in its blocks and that the primary can read. Every copy uses exactly those.

**Test.** `TestApprovalUsesAnIntactFilterInTheLostBlock`. The first case deletes only the 10 keys.

**Limit.** A copy that was rebuilt after the damage had no part of the block. As the primary, it deleted the whole range, until
[segments were repaired on their own](filter-intact-on-some-copies.md).

**Cost.** Up to 128 KiB in the record for each deletion, from cluster version 3 on.
