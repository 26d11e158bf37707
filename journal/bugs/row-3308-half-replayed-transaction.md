# Row 3308: half of a replayed transaction settled the whole

Found by an independent test of the replay, on real processes.

**Symptom.** A replay from a stale disk with a bad sector applied the readable keys of some transactions (row 3303). The replay from the intact disks then called all of them
`already_present`, and exited with 0. A purge deleted the last copies of 22 of 200 hashes.

**Cause.** The primary took the record of an earlier replay on any one key for that of the whole transaction.

**Fix.** Each other key needs that record too, or must hold the replay of a later lost write. Otherwise the transaction is `undecidable`, and a purge keeps its items.

**Cost.** A log entry that also reads a key, and that a checkpoint has already supplied, needs a review.

**Test.** `TestPrimaryRefusesEachUnsafeReplay`, and the mutant `replay_of_some_keys_settles_no_transaction`.
