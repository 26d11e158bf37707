# A salvage from a slow archive delayed flushes (row 332)

**Found by** the test of the fix of row 329, in the simulation. With 12 s for each read of the store, no flush ran during the last 11 to 22 s of a salvage, with or without an approval.
On real processes, at 8 s for each read and 5 MB/s of writes, no write was refused.

**Cause.** The job that writes the salvaged tables takes the flush slot, because its output is valid only for the checkpoint that it started from. Before it turned a lost block into a gap, it
tried a last repair, which asks the archive too.

**Fix.** That repair is now a phase of its own before the job, and flushes continue during it. It verifies the whole table, since the job would await a repair of each further bad block. The job still reads the
lost blocks from its own disk again, and still repairs a block that fails after that phase.

**Tests.** `TestFlushesContinueDuringASalvageFromASlowStore` counts 13 and 15 overdue flushes in its two variants without the fix, and none with it.
`TestSalvageMakesNoGapOfABlockThatAHolderSupplies` shows that the last repair still runs, and kills two mutants.

**Cost.** A salvage reads each table that it rewrites once more. That was not timed. The flush of a deletion [had the same wait](row-430-deletion-delays-flushes.md).

**A request during the salvage's own flush** was dropped, as if it repeated the request for that flush. The node repeats its requests, so only
`TestFlushesContinueDuringASalvageFromASlowStore` showed it, in one of about 1,000 flushes. Such a request now outlasts the flush of a salvage or a deletion.
That change alone makes the failing seed 1 of c4cfdf3 pass. The variant `known damage` has since passed with 60 seeds.
