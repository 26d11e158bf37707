# The flush of a deletion waits for a slow archive (row 430)

**Found by** a search for the mistake of [row 332](row-332-salvage-delays-flushes.md) elsewhere, in the simulation. A table had an approved lost block and an unapproved one, and each read of an archived table
took 12 s. No flush finished for 23 s after the deletion was stored. With a store that never answered, the delay was 2 s. Nothing is lost.

**Cause.** The flush that applies a deletion rewrites the table, and turns its other lost blocks into gaps after a last repair, which asks the archive too.

**Fix.** That last repair still asks every node, but gives the archive 1 s for a block that is already lost, as if it were silent. The repair that found the block lost,
and the check before the deletion, have waited for the archive already.

**A wrong guess.** Late replies seemed to extend the archive's silence timeout. Bounding that changed nothing: the request timeout had adapted to the slow store, up to 16 s.

**Rejected.** A timeout on the whole repair would also cut off the nodes. Omitting it would make a gap of a block that a holder can supply.

**Limit.** A bad block that the flush itself discovers still gets a full first repair.

**Test.** `TestLastRepairOfADeletionAwaitsNoSlowArchive`: 15 overdue flushes without the fix.
