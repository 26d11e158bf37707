# A planned handoff went to a disk whose syncs took 8 s

**Found by** CI: one seed of `TestDisksThatTakeTwoStallTimeoutsCauseNoRepeatedReopening` failed after unrelated changes had shifted its timing.

**Symptom.** With equally slow disks, the leader handed a partition to its preferred primary, which stopped it for 6 s.

**Cause.** A handoff waits while its target's recent delay is high, and "recent" was the last eight windows of 1 s. Such a node gets a write less often than that, and a window without a sample counted as fast.

**Fix.** For a handoff, a disk delay stays recent for four times its length, at most a minute.

**Tests.** That test, unchanged, and `TestSlowSyncStaysRecentWithoutFurtherSamples` with a mutant.

**Cost.** After a sync of over 2 s, a node regains its primaries up to a minute later.
