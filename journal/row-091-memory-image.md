# An image with its shared memory seals alone (open)

**Found by** an independent test of the log. The image answered alone for 2 s, and 100 of 200 writes read nil.

**Cause.** The image is a consistent machine whose mark matches its log.

**Fix.** None is possible. Compare two histories: the node crashes at the moment of the image and nothing more is written; or writes go on
and the image is restored. The node's disk and memory are equal in both, and so is the metadata until the committed point is saved. In the
first, the one live replica must serve reads. So any rule serves in the second too, unless another witness or a mark holder answers, and the
leader already waits 2 s for those. The inode of the mark file would reveal a copied file, but not a snapshot of a machine, so it was not
used.

**Tests.** `TestUndetectableRestoreServesOnlyUntilACompleteCopyReturns` marks the wrong read as expected, and requires the partition to stop
when the complete copy returns. `TestIncident40RemoteMarkContradictsAnImageThatAnswersAlone` shows the detection by a holder.

**The stop has a limit**, which [the case of earlier logs](row-092-earlier-logs.md) describes. The first reproduction meets it, and still
loses its writes. With one more write before the power cut, the partition stops and no read is wrong after the return.

**Cost.** None.
