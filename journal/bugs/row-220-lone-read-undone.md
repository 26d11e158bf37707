# A value that a lone reader showed is gone without an approval (closed later)

**Found by** a review, and shown by an independent test of real processes. An unacknowledged write reached only C, which served it as the lone
reader. C's disk then lost its newest synced writes, and the metadata was wiped and rebuilt. The key read its old value again.

**Cause.** Only C's disk and the metadata service knew the entry and its seal. Either fault alone keeps the value or gives a loss report.

**No fix is possible** while one live replica serves reads, a write is acknowledged once its backups have prepared, and intact disks need no approval.
C [cannot tell the entry from an acknowledged one](row-113-seal-that-needs-the-reader.md), so
it must show it, and no other node need be up to remember that. After both faults, every disk equals that of a history in which the power failed before
the write. There all three copies answer and are complete, and the rebuild must serve them. Only an approval for every partition after every
`meta rebuild` would cover the case.

**Attempts.** Three prototypes ran in the simulation, with four seeds each for a backup and for a killed and restarted primary as the lone reader. Two then ran 121
incident tests that pass without them. None was kept.

| Prototype | The case | Why it lost |
| --- | --- | --- |
| The primary sends only entries that it has synced, so a backup's entry is on two disks | Gone for a backup, unchanged for a restarted primary | Some disk is always the first. It also puts the two syncs of each write in series |
| A lone reader refuses a key whose last entry follows `outcomeState.replicated` | Gone | It refuses acknowledged writes too, for as long as it is alone, which breaks P4. 9 tests failed, among them incident 03 |
| `all_copies` requires verified tails | An approval | Every rebuild after a power cut needs approvals for intact disks. 21 tests failed |

**Tests.** `TestLyingLoneReaderAndLostMetadataUndoOnlyAnUnacknowledgedWrite` and `TestRestartedPrimaryAsALyingLoneReaderUndoesOnlyAnUnacknowledgedWrite` mark it as expected.
`TestValueThatALoneReaderHasShownIsKeptOrNeedsAnApproval` covers the other combinations.

**Not tried: a second replicated round.** If a write were acknowledged and shown only once every member had synced its commit, C could hide an entry without that
record. Each value that it shows would then be on every disk of the write set. That departs from PacificA's acknowledgement, adds a round trip and a sync to each
write, and changes the proof rules and the Spin model. The seal would also have to store the visible point, since a later lone reader may lack the commit record.
It is the only known design that keeps the reads and needs no approval.
