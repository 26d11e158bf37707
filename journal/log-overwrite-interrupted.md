# An interrupted overwrite of a log file was not repaired

**Found by** an independent test of the [check for overwritten logs](log-overwritten-in-place.md).

**Symptom.** The first half of an older segment was written over the current one on all three running nodes. After a restart, 20 acknowledged
writes were intact nowhere. The partition stopped as `damaged`.

**Cause.** The check read only the header copies, which are at the end of the file.

**Fix.** It also reads the last data sector, and that of the previous check, since a write may follow the overwrite. An overwrite that changes
neither is a range of bad sectors. Only a read of the whole log finds that, which a scrub does and a check every 2 s cannot.

**Test.** `TestInterruptedOverwriteOfASegmentIsRewritten`, and two mutants.

**Cost.** Three reads instead of one in each check of a file that has grown.

**Still open (row 222).** A later independent test overwrote frames between two writes of one check period. The check reads neither of their sectors
(`TestInterruptedOverwriteBetweenTwoWritesIsMissed`). A fix would read the whole log back; it was not tried.
