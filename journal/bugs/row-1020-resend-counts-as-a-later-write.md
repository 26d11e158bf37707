# Row 1020: the resend of a lost transaction counted as a later write

**Found by** a model of random parcels, during the work on the [replay of transactions](../replay-of-transactions.md).

**Symptom.** `RPUSH l a; SET s a` under an ID and then `SET s b` were lost, and the application resent the first. A replay from a checkpoint called the second `changed_since`,
left `a`, and exited with 0.

**Cause.** A resend was recognized by a record under each of its keys. A checkpoint shows only the keys that no later write has overwritten. A dry run stores no such record at all, so
the check of a purge had the same gap for log entries.

**Fix.** A replay first asks for the resend of every lost ID in the partition, which writes nothing. If there is one, it asks for the decrees to which each write would yield, and
lists the write as `undecidable` if an earlier transaction's resend is among them. For a write of a whole collection those are all decrees since its creation. The record of
a resend stores its decree, so the answer outlasts the ID. A collection also records that a replay or a resend has been merged into it, so a further write does not turn a listed `DEL` into
`changed_since`.

**Rejected.** A list of resends in each request: a transaction may have any keys of its partition, so the list has no bound. Applying the write over the resend: a checkpoint does not show whether that
resend incremented a newer value.

**Test.** Five cases of `TestLostTransactionsAreReplayedOnceOrListed`, on real processes, from a log and from a checkpoint.

**Cost.** One query for each lost ID, and in a partition with a resend one more for each transaction and each changed key. One more record for each collection into which a replay merges.
A dry run can list a write that the replay applies.
