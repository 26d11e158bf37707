# Row 2112: a replay read one of two equal checkpoints, and the scrub advised deleting the other

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** Two former copies had the same checkpoint, with different bad sectors. 24 of 1,000 writes stayed absent after every replay, and `scrub` advised `purge --force`.

**Cause.** The replay took checkpoints with one decree for interchangeable. The scrub knows only its own node's blocks, and the partition's present copies.

**Fix.** The replay reads every checkpoint, and lists only the keys that none can read. The scrub advises a replay with all former copies, and a purge without `--force`,
which keeps the items while a write needs them. See [the invariant](../replay-invariant.md).

**Test.** `TestEachIntactLostWriteHasOneOutcome`, `TestEqualCheckpointSuppliesDamagedEntriesOfALostBlock`. On real processes all 1,000 writes return.

**Cost.** A replay and a purge read each copy of a checkpoint, usually two or three. The scrub still counts such a block as unrepairable until the purge.
