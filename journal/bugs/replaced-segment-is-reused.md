# A replaced segment became a spare

**Found by** a new test of the inode check. A copy that was never synced took the name of a segment. The node rewrote its log, and after a
power cut still refused to start: a spare had 0 bytes.

**Cause.** The rewrite kept the copy for reuse, and a reused file is not synced.

**Fix.** A file whose inode has changed is deleted after the rewrite, like one with a bad sector.

**Test.** `TestUnsyncedCopyOfAnIdleSegmentIsRewritten`.

**Cost.** None.
