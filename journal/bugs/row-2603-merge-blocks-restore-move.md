# A flush or a merge keeps an unfinished restore from moving (row 2603, open)

**Found by** an independent check of backups.

**Symptom.** Three of four partitions were restored, and one merged its expired keys. A later `--time` was then refused with "has had writes". No data is lost, but the new cluster must be wiped.

**Cause.** The entry that installs the tables takes the decree after the restored position.

**Why it is open.** The copies [can now tell](row-2137-restore-succeeds-after-writes.md) that entry from a write, but admitting the move would be wrong. The source has another entry at that decree,
and no seal voids the one and keeps the other, since the source's has the lower ballot. The copies would have to drop it under a seal of their own first, and the new cluster's
archive, which may have it too, would need a new way to clip it. Deferring all flushes until the restore ends would exhaust the memory that the other partitions need. Neither was built.

**Attempt.** A build that admits the move if the copies have only restored writes was run in the simulation. In 4 of 4 seeds the finished partition stopped as contradicted, with its copies
in quarantine. That is worse than the refusal, so only the message has changed: it now names the flush or merge, and claims no write.

**Test.** `TestUnfinishedRestoreMovesAfterAFlushOfAFinishedPartition`, an expected failure.
