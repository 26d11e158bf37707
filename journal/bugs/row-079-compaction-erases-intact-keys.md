# A compaction erased intact keys in the range of a lost block

**Found by** an independent test of table damage.

**Symptom.** One bad sector in a table of 60 updates made 36 keys `DAMAGED`. After an unrelated compaction there were 17,501, and
their values were on no disk. Nobody had approved a loss.

**Cause.** Once every holder had answered, a compaction replaced the block by a gap. A read of the table had used its filter, but a
gap has only a range, and the merge dropped that range from every older input. An approval dropped it too.

**Fix.** A lost block affects only the keys of its range that its table may contain.

- A compaction makes no gap. It leaves the run alone, as it already did while a holder was unreachable.
- A salvage and a deletion must rewrite the table. They now copy each older record of the range that the filter excludes to the new
  table, above the gap. Reads between the deletion and its flush apply the same filter.
- A part of the filter that lies in a deleted block counts only if [the deletion carries it](small-table-approval-deletes-range.md), so all copies delete the same keys.
- Older records of the range that cannot be read become a gap with its own report.
- A block that holds only filter bits deletes no key. Its approval used to delete the whole table.
- `Deletion.UsesFilter` marks the new meaning, from cluster version 3 on. Earlier deletions keep their whole range absent.

**Tests.** `TestCompactionKeepsTheReadableKeysOfALostRange`, `TestApprovalKeepsTheReadableKeysOfALostRange`,
`TestStoredDeletionKeepsItsWholeRangeAbsent`, and the tests in `storage/engine/gap_filter_test.go`. The random model test of the engine
now requires that no deletion or salvage hides a readable key. The first case ends with 36 `DAMAGED` keys and no erased value.

**Rejected.** Copying the proven records in a compaction too. A key of the range that was never written would still change from
absent to `DAMAGED`, and a table that is put back could repair nothing.

**Cost.** A partition gets no full merge while a block is lost. The flush of a deletion copies the older records of the range, which
can be most of the partition. Neither was timed.

**Limits.** If a block of a table's index is lost (both copies, on every node), its approval deletes the table's whole range, as its
report says. When a rewrite makes a gap of a second, unapproved block, the never-written keys of that range answer `DAMAGED`.
