# A crash right after a metadata rebuild forked the group

**Found by** an independent test. Two restored members ran `meta rebuild`, lost power at once, and restarted together with the third. All three
stored a fork and refused to join, although the rebuild should have made the third disk stale. No data was lost.

**Cause.** A member saved the commit of the rebuild before it applied the entry, and saved that the entry was a rebuild only afterwards.
A restarted member compares histories before it applies its log.

**Fix.** The save of a commit looks for a rebuild among the unapplied entries that it covers, and stores both in one write. A second write after
the entry is applied was rejected, because a crash between the two has the same effect.

**Test.** `TestRebuildIsSavedWithItsCommit`, `TestIsRebuildCommandReadsBothEncodings`.

**Cost.** Each member decompresses and scans a command once more, without decoding its records. That was not measured.
