# Row 3010: a node that had waited for its peers got its mark holders late

Found by an independent test of default marks under power cuts.

**Symptom.** A node returned 46 s before the others, and had no holder for up to 4 s after its partitions opened. After a second power cut in that time, its six lone copies needed approvals.

**Cause.** The interval between two searches for holders grows to 5 s, also while there is no peer to find. The opening of a partition did not shorten it.

**Fix.** After a search without any peer, the first peer brings the next search forward to half a second.

**Test.** `TestNodeThatHasWaitedForItsPeersGetsHoldersWithinASecond`.

**Open.** An independent test of this fix showed the same delay if two nodes wait together, since each then has one peer. No fix was tried for that.
