# An exposed image stopped a partition that was already approved

**Found by** an independent test of [the fix for row 185](row-185-images-behind-a-gone-node.md), which caused it. Two of eight partitions needed a second approval.

**Cause.** The approval had to reach 2^40 beyond the committed point. Its bound starts at a backup's decree limit, which can be lower.

**Fix.** Half of that lead suffices, which no partition's writes reach. It costs nothing.

**Test.** `TestExposedImageDoesNotStopAnApprovedPartition`.
