# A salvage served the values of another history (row 2101)

**Found by** an independent test of the core, on 3dd9de4.

**Symptom.** After a sector went bad on every copy, 24 keys returned the values of a discarded branch, or of a contradicted copy, with the verdict `proven`.

**Cause.** A donor's checkpoint beyond the lost table's last write was accepted without a digest. Only the seals vouched for it, and no seal clips a foreign
ballot, or one whose seal is pruned.

**Rule.** Data enters by a salvage only if a digest proves its history. The places that must obey it:

| Input | Proof |
| --- | --- |
| A block of the same file | Its digest, as before |
| A checkpoint and entries that end at the table's last write | The digest chain, as before |
| A checkpoint beyond that write | A position at or after that write that both manifests name, or entries that chain to one |
| Its records beyond that position | None is possible. Each must be hidden by a newer layer of the primary, or the gap stays |
| An `EntryLost`, and a checkpoint's lost entries and deleted blocks | They change data and no digest, so the partition must have approved the same |
| A damaged entry | The donor verified its digest when it stored it. It supplies no value |

| Alternative | Why not |
| --- | --- |
| Offer only displaced items | A contradicted copy whose seal is pruned is displaced like a stale one |
| Compare ballots, or consult the lineage | Two branches can issue one ballot, and a contradiction has no fork |
| Refuse every later checkpoint | That is the usual state of a donor whose tables the primary has merged |
| Use only the donor's layers up to the shared position | An unfinished full merge or a salvage moves old records to later layers, and those keys would read as absent |

**Tests.** `TestSalvageTakesNothingFromAnotherHistory` forks random histories under one ballot, and finds the bug without the guard.
`TestContradictedCheckpointSalvagesNothing` and `TestSalvageRefusesTheApprovalsOfAnotherBranch` run in the simulation. Both first cases now leave 24 keys `DAMAGED`.
`TestSecondSalvageDoesNotRestoreAKeyThatTheFirstFoundDeleted` had a donor that no digest proved. It now also gets the entry that does.

**Cost.** A valid checkpoint that shares no such position, and whose log ends before the next one, salvages nothing. That needs tables from another series of flushes, as after a restore.
A salvage looks up each of the donor's later records in the primary's newer tables.
