# A table that is missing on both live copies stops flushes (row 318)

**Found by** an independent test of the operator's tools. One copy was down, and the other two lacked a table file. `checkpoint` never finished, writes were
refused under load, and the primary's tables grew to 1.3 GB in 50 s.

**Cause.** The primary committed each flush, but switches to a manifest only once it has fetched every file. The fetch of the missing one ends after 3 s of
silence from the third copy. Until then the writes counted as unflushed, so the next request started another flush, whose install restarted the fetch.
Outputs are deleted only after a switch. The tester's guess, that the backup reported the offers as damaged, was wrong.

**Fix.** A primary starts no flush or merge while the fetch for its own last install has a source. An inherited install is still superseded by a flush.

**Tests.** `TestTableMissingOnBothLiveCopiesStopsNoFlush`.

**Cost.** The first checkpoint after the loss takes those 3 s longer.
