# A rollback of one or two entries went unnoticed

**Found by** an independent test of the metadata service. A node that had seen the one lost entry registered normally, and a stale copy
served.

**Cause.** A leadership owned every index up to the first command of the next. An election uses two indexes without a command, so lost
entries there counted as present.

**Fix.** A leadership ends with its last command.

**Test.** `TestLogLacksLostEntriesAtTheIndexesOfAnElection`. The simulation had missed it because its elections use no index.

**Cost.** None; the format is unchanged. Leaderships in older snapshots keep their gaps.
