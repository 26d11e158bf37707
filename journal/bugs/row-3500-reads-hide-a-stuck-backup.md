# Steady reads kept a partition from committing

**Found by** repeating the drill `chaos` under the race detector, with random delays in every sync. Two of 12 runs failed in which all syncs also stalled for 2 s in every 7, and none of about 100 with other delays. CI had refused that drill once, after a similar time, and its message was lost.

**Symptom.** After a metadata outage in which one backup had a full disk, one partition acknowledged no write for 66 s. It recovered 1 s after the load had stopped.

**Cause.** A backup without space discards entries. The primary then either probes it, which makes it ask for them again, or has it dropped. Both wait for a period without
progress, and the echo of a read's check counted as progress. Reads need such checks without a lease, and also while a write to a key with an expiry is uncommitted, which that write now stayed.

**Fix.** An echo counts only if the follower has prepared as much as the primary.

**Test.** `TestReadsDoNotHideABackupThatLacksEntries`, and the mutant `read_check_is_no_progress_of_entries`. With the fix, 35 of 35 runs with those stalls passed.

**Cost.** None measured. Under reads, a stalled backup is now suspected as early as without them.
