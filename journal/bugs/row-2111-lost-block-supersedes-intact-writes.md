# Row 2111: a lost block superseded intact writes, and a purge deleted them

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** With one bad sector in the older of two quarantined checkpoints, a replay skipped 24 of 1,100 writes, listed none, and exited with 0. The purge deleted their last copies.

**Cause.** A key in a lost block became a write at its checkpoint's decree. That outranked the key's real record elsewhere, and was then dropped, because a newer checkpoint
included the block. In the same way a lost block made an intact log entry, or a whole transaction, `superseded`.

**Fix.** A lost block is no write. It makes a key's newest write `undecidable` only if no other checkpoint or log shows what it can have held. A transaction that such a block
hides is `damaged`. The superseded records of checkpoints are now counted, and a write that several items have is counted once. See [the invariant](../replay-invariant.md).

**Test.** `TestEachIntactLostWriteHasOneOutcome`, `TestTransactionInALostBlockIsSentFromAnotherItemOrListed`. On real processes all 1,100 writes are applied.

**Cost.** The list of a replay has a `superseded` row for each overwritten record of an older checkpoint.
