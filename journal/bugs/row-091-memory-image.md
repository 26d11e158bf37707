# An image with its shared memory seals alone (closed later)

**Found by** an independent test of the log. The image answered alone for 2 s, and 100 of 200 writes read nil.

**Cause.** The image is a consistent machine whose mark matches its log, and the metadata leader had not heard of the later commits.

**Fix.** That of [the earlier logs](row-092-earlier-logs.md), which also has the wrong first analysis and the cost. The image now ends below the floor,
so the partition waits for another copy. The first reproduction passes unchanged.

**What remains.** If the leader fails with the nodes, compare two histories: the node crashes at the moment of the image and nothing more is
written; or writes go on and the image is restored. The node's disk and memory are equal in both, and so is the metadata until the periodic
save. In the first, the one live replica must serve reads. So any rule serves in the second too, unless another witness or a mark holder
answers, and the leader already waits 2 s for those. The partition stops when a complete copy returns.

**Tests.** `TestReportedCommitExposesRestoredWitnesses` and `TestLoggedCommitOfTheLastWriteStopsThePartition`.
`TestIncident40RemoteMarkContradictsAnImageThatAnswersAlone` shows the detection by a holder, and the two `TestUndetectableRestore...` mark what remains.
