# Row 3010: a node that had waited for its peers got its mark holders late

Found by an independent test of default marks under power cuts.

**Symptom.** A node returned 46 s before the others, and had no holder for up to 4 s after its partitions opened. After a second power cut in that time, its six lone copies needed approvals.

**Cause.** The interval between two searches for holders grows to 5 s, also while there is no peer to find. The opening of a partition did not shorten it.

**Fix.** After a search that had fewer peers than the node needs holders, each further peer brings the next search forward to half a second.
A first version did that only for a node without any peer. An independent test of it showed the same delay if two nodes wait together.

**Tests.** `TestNodeThatHasWaitedForItsPeersGetsHoldersWithinASecond`, `TestNodesThatHaveWaitedTogetherGetAllHoldersWithinASecond`.
