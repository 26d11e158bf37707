# A value that a lone reader showed is gone without an approval (open)

**Found by** a review, and shown by an independent test of real processes. An unacknowledged write reached only C, which served it as the lone
reader. C's disk then lost its newest synced writes, and the metadata was wiped and rebuilt. The key read its old value again.

**Cause.** Only C's disk and the metadata service knew the entry and its seal. Either fault alone keeps the value or gives a loss report.

**No fix is possible** while one live replica serves reads, and a write is acknowledged once its backups have prepared. C [cannot tell the entry from an acknowledged one](row-113-seal-that-needs-the-reader.md), so
it must show it, and no other node need be up to remember that. After both faults, every disk equals that of a history in which the power failed before
the write. There all three copies answer and are complete, and the rebuild must serve them. Only an approval for every partition after every
`meta rebuild` would cover the case.

**Tests.** `TestLyingLoneReaderAndLostMetadataUndoOnlyAnUnacknowledgedWrite` marks it as expected.
`TestValueThatALoneReaderHasShownIsKeptOrNeedsAnApproval` covers the other combinations.

**Not tried: a second replicated round.** If a write were acknowledged and shown only once every member had synced its commit, C could hide an entry without that
record. Each value that it shows would then be on every disk of the write set. That departs from PacificA's acknowledgement, adds a round trip and a sync to each
write, and changes the proof rules and the Spin model.
