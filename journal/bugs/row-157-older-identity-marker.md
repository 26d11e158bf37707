# An older identity's marker excused a missing segment

**Found by** an independent test of the log. Two nodes started without their newest segments, and 101 of about 172 writes read nil. The
later stop on contradictions hid that from the reproduction, except in its variant with a slow disk, which lost 1 of 69.

**Cause.** The scan took the end of the log from the identity file before the replay showed that file to be older.

**Fix.** When the identity comes from the log, the missing files are judged again by what is known of that run.

**Tests.** `TestMarkerOfAnOlderIdentityExcusesNoMissingSegment`.

**Cost.** None.
