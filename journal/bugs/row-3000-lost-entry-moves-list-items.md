# Row 3000: a lost `LREM` silently took another item of its list

Found by an independent test of the data types on real processes.

**Symptom.** `RPUSH k a b c d e`, `LREM k 1 d`, `RPUSH k f`, and the second entry is damaged on every copy. After the approval the list read `a b c d f`. The report named only the `LREM`.

**Cause.** A header's checksum covered only the names of the elements, which in a list are positions. `LREM` and `LINSERT` move other items between positions,
and a later push or pop can restore the set of positions.

**Fix.** The checksum of a list covers each value, in the server and in the export. The list then answers `DAMAGED`, unless it equals the true one or the one before the lost entry.

**Cost.** `LTRIM` and `LSET` read the items that they remove, within the limits of a transaction. A lost `LSET` that another write of the list follows now makes it incomplete.

**Test.** `TestLostEntryTakesNoOtherItemOfAList`, a property test that finds the `LREM` by itself without the fix.
