# A repeated restore succeeds after writes (row 2137)

**Found by** an independent check of backups.

**Symptom.** After a restore, clients deleted all 500 keys. The same command then printed `Restored 4 partitions`, and exited with 0.

**Cause.** A request with the stored options counted as a wait for the first, and was compared only with the restore's seals.

**Fix.** The leader asks the live members of each opened partition whether it has had a write. Positions do not tell, since each flush and merge takes a decree, and a large restore
has those before its last partition is done. So a checkpoint records that it has a write from after the restore, and a copy's evidence says if neither that nor its log has one.

**Test.** `TestRepeatedRestoreFailsOnlyAfterAWrite`.

**Cost.** Three fields of cluster version 5. In a cluster that was restored before that, a flush counts as a write. A repetition needs a live copy of each opened partition.
