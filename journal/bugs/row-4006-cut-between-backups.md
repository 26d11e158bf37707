# Row 4006: a cut between two backups stalled writes every 11 s

**Found by** an independent check of the core: 13 stalls of 0.4 s in 70 s, and no error.

**Cause.** The two are each other's mark holders. Each dropped the other after half a lease, and the leader granted it again 10 s later without knowing that the link was still down.

**Fix.** A node pings a dropped holder, and lists its grant as a suspect until it answers. The leader grants it again only after that. No message has changed.
Ordinary probes were rejected: their silence would impair one of the two, although every partition works.

**Test.** `TestLastingCutBetweenTwoBackupsStallsWritesOnlyAtItsStart`. On three real nodes, a cut of 50 s caused seven stalls before, and now causes the first only.

**Cost.** Two pings a second. A new metadata leader does not know the dropped grants, so each election costs one more stall.
