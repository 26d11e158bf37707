# A second short start lowered the known end of a log

**Found by** an independent test of the log. After starts on two backups of `log/`, the longer one passed as complete, and 100 of 300 writes
read nil.

**Cause.** The second start replaced the recorded end with the mark of the first short start.

**Fix.** The recorded end of a run only rises.

**Tests.** `TestSecondShortStartDoesNotLowerTheKnownEnd`.

**Cost.** None.
