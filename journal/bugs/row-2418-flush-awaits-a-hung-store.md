# A flush waits for a hung archive store (row 2418)

**Found by** a review of the stated limit of [row 430](row-430-deletion-delays-flushes.md), from reading the code. The simulation then showed it.

**Symptom.** A flush merged a small table that had a bad block on every copy. It waited for the block's repair, which asks the archive: about 2 s with a hung store.
With a store that took 12 s for each read, such a repair took up to 12 s.

**Cause.** Every merge awaited the repair of its inputs, although a flush can do without them.

**Fix.** After half a second, the flush writes its entries alone, as it does for a block that is known to be lost. The repair continues.

**Test.** `TestFlushThatFindsABadBlockAwaitsNoArchive`.

**Cost.** One more table until the next merge. The flush that applies an approved deletion must rewrite its table, so it still awaits the first repair of another bad block in it.
