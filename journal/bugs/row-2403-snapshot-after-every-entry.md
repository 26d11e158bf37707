# Row 2403: each metadata entry causes a snapshot

**Found by** a code review, and by an independent test of the metadata service. After about 1,000 entries, 15 small entries caused 15 snapshots of the whole state, also after a restart.

**Cause.** A holder asks for a snapshot once `EntrySize` reaches its limit, and nothing reset that count. A repaired sector raised it to the limit as well, at each start and each scrub.

**Fix.** A new base resets the count. A repaired frame raises it only if the base does not replace the frame. A catalog of 3dd9de4 recovers with its next base.

**Tests.** `TestEachBasePermitsAsManyEntriesAsTheFirst`, `TestRepairedFrameCostsOneSnapshot`.

**Cost.** None.
