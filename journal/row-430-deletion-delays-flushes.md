# The flush of a deletion waits for a slow archive (row 430, open)

**Found by** a search for the mistake of [row 332](row-332-salvage-delays-flushes.md) elsewhere, in the simulation. A table had an approved lost block and an unapproved one, and each read of an archived table
took 12 s. No flush finished for 23 s after the deletion was stored. With a store that never answered, the delay was 2 s. Nothing is lost.

**Cause.** The flush that applies a deletion rewrites the table, and turns its other lost blocks into gaps after a last repair, which asks the archive too.

**Fix.** None has been tried. That of row 332 does not carry over: every flush after a deletion must apply it, so none could run during a separate repair. The repair could precede the request for the
deletion, but a later primary would have to repeat it. Omitting it would make a gap of a block that a holder can supply.

**Test.** `TestLastRepairOfADeletionDelaysFlushes` is an expected failure.
