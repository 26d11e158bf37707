# Row 2005: the formats of cluster version 4 had changed after their release

Found by a review of the history. Default marks, slots, collections, online members, the one-sync log and the feed were written while version 4 counted as unreleased.

**Symptom.** No registration of 3dd9de4 decoded, from a node or from its Raft log: the number `Register.MinLastRunEnd` had become the flag `IsReadOnly`.
Every new feature was enabled in a cluster of version 4, which may still run that release or return to it.

**Cause.** Besides the ten new gates, five fields shared a gate of version 4 or had none: `Identity.EpochRuns`, `PriorEvidence.Generation`, `DiskProof.AbsentMembers`,
`GrantList.KeyGrants` and `HealthCheck.AbsencesAt`.

**Fix.** All of those need version 5. `MinLastRunEnd` is back at its index, with its rule, since members of both programs apply one log.
`internal/testing/releaseformat` has the fields of the release's 161 structures. Tests require each to keep its index and type. Before a finalization, the
simulation requires every message, command, state and registered identity to use no other.

**Cost.** The wait of `replace_after` starts again under a new leader until the finalization. The release's rule for that needs no stamp, and was not kept.

**Tests.** `TestMessagesKeepTheirReleasedFields`, `TestStoredStructuresKeepTheirReleasedFields`, `TestSchedulesFromTheLastRelease`, `TestGoldenDirectoriesOpenWhole/3dd9de4`
and `TestRollingUpgrade`, which rolls from 56ceeca and from 3dd9de4. The golden directory `forced_rebuild` records no `own_ballots`, because each leadership extends
that field, also in the release. `TestUpgradeNeedsItsHoldersAndStopsNoWrite` expected version 4 after a finalization, and now expects the highest.
