# A second rebuild's report ended below the lost writes

**Found by** an independent test. A rebuild heard every node and left a partition unproven, and its approval moved the decrees past 17 * 2^40. A second
rebuild heard no copy, and reported a range that ended at 17 * 2^40. All 20 lost writes lay outside it.

**Cause.** The lowest decree limit of a suspended record was the same after no skip of terms as after one.

**Fix.** Every skip adds 16 * 2^40, including the first. A rebuild that hears every node, and follows no skip, has a lowest limit of 2^40.

**Test.** `TestDecreeLimitExceedsThatOfEachEarlierRebuild`.
