# Row 4001: the pruning of an approved seal made the partition's archive void

Found by an independent test of restores.

**Symptom.** After nine approvals and three further seals since its archived checkpoint, a partition had no restorable time, and no alarm. An approval that had promised to keep the archived writes
left the partition dead, and `archive sync` uploaded the same checkpoint without end.

**Cause.** A record keeps a bounded number of approved seals. A position before a pruned one is neither valid nor void, and the archive's reader dropped every such object, which the collection could then delete.

**Fix.** The reader takes the pruned seals from the older records in the store, and the collection keeps those records. An assembler trusts that clipping. A server whose own checkpoint precedes
a pruned approval flushes before it uploads, because a new archive has no older record.

**Rejected.** Keeping every approved seal would unbound the metadata. Following digests back from a valid position would read all old entries for each listing.

**Tests.** `TestArchiveOutlastsThePruningOfApprovedSeals`, `TestCollectionKeepsTheRecordsWithPrunedSeals`, `TestPrunedApprovalStillVoidsItsAbandonedWrites`, and three mutants.

**Cost.** A listing of such a partition reads its stored records. One record for each pruned approval stays beyond the retention.
