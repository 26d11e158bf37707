# A second rebuild that lacks the images hides their losses (row 482, closed later)

**Found by** the author of the [fix for row 481](row-481-second-rebuild-hides-the-losses-of-an-image.md), in the simulation. It has not been repeated on real processes.

**Symptom.** As in row 481, but the restored nodes are gone at the second rebuild too. The node that could expose them returns. The report starts after the lost
write, which reads as absent after the approval.

**Cause.** A returned disk is compared only with the disks that the last rebuild heard.

**No fix has been tried.** A report for every disk that has missed two rebuilds would stop intact partitions. An exact fix must keep the first rebuild's heard disks on the nodes.

**Test.** `TestSecondRebuildWithoutTheImagesHidesTheirLoss` is marked as an expected failure.
