# A stale node costs a later image a second approval (row 532, closed later)

**Found by** an independent test of the fix for row 481, on real processes.

**Symptom.** A node is gone in one rebuild. Another is backed up after that, and restored before a second rebuild, which hears every node. 9 of 14 unproven partitions
need a second approval, with a report from decree 1. All 700 writes are kept. Before the fix for row 481, one approval sufficed.

**Cause.** `addReportsForEarlierProofs` pairs each image with the term of any heard disk, whether or not that disk exposes it.

**Why it is open.** No fix was built. `findImages` does not tell which disk exposes an image, and some of its rules combine several disks. A wrong attribution would
bring back the unreported loss of row 481, which is worse.

**Test.** `TestStaleNodeCostsALaterImageASecondApproval` is marked as an expected failure. It requires that the write is kept. It calls `LeaveFaultModel`, because the
simulation otherwise rejects the needless stop.
