# `archive sync` waits for abandoned entries (row 3403)

**Found by** `TestDonorSchedules`, in 250 schedules from seed 5000.

**Symptom.** After an approval, a sync waited for "the unarchived entries of n0" until its timeout, with no error.

**Cause.** A returning node still kept flushed entries for the archive, which the approval had abandoned. They followed the server's cursor, so that claimed them, and only a new write would have passed them.

**Fix.** A node drops an item of its backlog once its record makes every entry of it void.

**Test.** `TestSyncDoesNotAwaitAbandonedEntries`.

**Cost.** None.
