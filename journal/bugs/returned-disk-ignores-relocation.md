# A returned disk's relocation did not stop a proven partition

**Found by** an independent test of [the fix for row 185](row-185-images-behind-a-gone-node.md). A partition had relocated, and every node that knew was restored
or gone. After the gone node's return, 20 of 20 writes still read nil.

**Cause.** Only the partitions on an image lost their proofs, and a returned relocation was compared only with suspended records.

**Fix.** A relocation that the rebuild did not hear stops its partition, before the disk is merged.

**Test.** `TestRelocationOnAReturnedDiskStopsAProvenPartition`.

**Cost and limit.** The report starts at decree 1. A returning disk that exposes images, and was itself off during the relocation, stops only their partitions.
