# Writes were acknowledged into an unlinked segment

**Found by** an independent test of the log. The active segments were replaced by identical copies, as rsync does. After a power cut, 100 of
200 writes read nil.

**Cause.** Commits used the descriptor, and the periodic check compared only the size under the name.

**Fix.** After its sync, each commit compares the inode under the name with its own. If they differ, it copies the segment back from its
descriptor before it prepares a record. A rewrite from memory cannot come first, because a reclamation needs prepared records. The periodic
check compares the inodes of all used files, and rewrites the log from memory.

**Tests.** `TestWriteAfterAReplacedActiveSegmentIsDurable` and `TestOlderCopyOfAnIdleSegmentIsRewritten`. The simulation replaces log files
too.

**Cost.** Two `stat` calls for each sync. A node that may not search `log/` commits nothing until it may.
