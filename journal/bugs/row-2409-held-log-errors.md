# Row 2409: an error in the directory `metadata` ends every 3 s

**Found by** a code review, and shown on real processes. With `EACCES` on that directory, the alarm came and went, and the node was dropped from write sets 156 times in 80 s. A corrupt inode of one
file stopped the node's start, or made it fail as a holder for good.

**Cause.** A write error lasts 3 s unless a retry renews it. The holder retried nothing, and the leader's empty request succeeded without I/O. A new segment always took the first unused file.

**Fix.** The holder keeps the error until each of its files opens and the catalog is written again, which it tries every 2 s and before each request. The same reproduction then had 6 drops. A file
with a corrupt inode counts as missing, as a table does, and is created again under another name. The next snapshot ends that loss.

**Tests.** `TestErrorOfTheHeldLogLastsUntilItsFilesWork`, `TestCorruptInodeInTheHeldLogCostsOneSnapshot`.

**Cost.** None.

**The node's own log** had the same fault: a corrupt inode of one of its files kept the node from its roles until `fsck` had run. Such a file now counts as deleted, so a running node rewrites it from
memory. A stopped node has no other copy of those records, and refuses to start with an error that names the inode. `TestCorruptInodeOfALogFile` and `TestCorruptInodeOfAStoppedNodesSegmentIsARefusal` show both.
