# The backlog counted entries that were already archived

**Found by** `TestGarbageCollectionKeepsEveryRetainedPosition`, after two more requests in each audit had shifted its schedule. The first guess, that garbage collection had deleted too much, was wrong.

**Symptom.** With a healthy store, the archive got a gap of 21 decrees. No write was lost: the next checkpoint had them all.

**Cause.** A run of merges logged many manifests, so one flush released 279 KB, against a limit of 256 KB in the simulation. The archive had all but the last of those 51 entries, and the backlog
removed them, but kept the item's size. The limit then dropped the remaining entry.

**Fix.** Removing entries from an item lowers its size, and copies the rest, so that the memory is really freed.
