# Row 4006: a cut between two backups stalls writes every 11 s (open)

Found by an independent check of the core: 13 stalls of 0.4 s in 70 s, and no error.

**Cause.** The two are each other's mark holders. Each drops the other after half a lease, and the leader grants it again 10 s later without knowing that the link is still down. No fix was tried.

**Test.** `TestLastingCutBetweenTwoBackupsStallsWritesOnlyAtItsStart`, as an expected failure.
