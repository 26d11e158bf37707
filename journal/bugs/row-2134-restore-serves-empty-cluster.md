# A restore serves an empty cluster between its two requests (row 2134)

**Found by** an independent check against public reports of other systems' bugs.

**Symptom.** Over a link with a round trip of 600 ms, 617 of 2,774 reads of archived keys answered nil during `restore`. One write in that time made the restore fail for good.

**Cause.** The command sent a plain bootstrap and then the restore point. The first request created partitions that opened at once.

**Fix.** Its bootstrap stores `Definition.AwaitsRestore`, under which the planner opens nothing. The entry that stores the seals clears it. The state survives elections and
power cuts, raises `restore_pending`, and makes a plain `bootstrap` fail.

**Rejected.** One request with both: the partitions are created once every node has registered, possibly by another leader, which would not have the records.

**Test.** `TestNoPartitionServesBetweenTheRequestsOfARestore`.

**Cost.** One field of cluster version 5. Every member of the new cluster needs this program.
