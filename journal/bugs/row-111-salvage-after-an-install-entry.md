# A copy that missed only an install entry salvaged nothing

**Found by** an independent test of table damage.

**Symptom.** 36 keys stayed `DAMAGED` after the return of a copy that had every write.

**Cause.** A table had the position of its flush, which can be an install entry. A donor must reach that position.

**Fix.** A flushed table has the position of its last write. Existing tables keep theirs, so they still need the install entry.

**Test.** `TestCopyThatMissedOnlyAnInstallEntrySalvages`. The first case salvages all 36 keys.

**Cost.** No message or format changes.
