# A small partition kept its expired keys on disk (row 6501)

**Found by** CI: `TestExpiredKeysLeaveTheDiskWithoutFurtherRequests` failed on a slow machine.

**Symptom.** If the `EXPIRE` commands took about 10 s, tables of up to 2 MiB for each partition stayed, although all their keys had expired. In 2 of 48 such runs on real processes, more than the
test's 4 MiB remained, in one for over 100 s.

**Cause.** A merge for less than 1 MiB of garbage needed half of the partition. The estimate is the larger of the expired and the replaced bytes, so it counts half of a partition in which
each expired record has replaced an older one. The documented merge at 28% of expired bytes never began.

**Fix.** That share makes a merge due whatever the partition's size (`getWeightedGarbageSize`). In 105 runs at most 1.6 MB remained.

**Test.** `TestSmallPartitionIsMergedOnceItsExpiredShareIsReached`.

**Cost.** A partition under 3.6 MiB merges at 28% of expired bytes instead of at up to 50%.
