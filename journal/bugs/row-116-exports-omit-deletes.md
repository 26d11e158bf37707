# Both exports omitted flushed deletes

**Found by** an independent test of the tools: 0 of 50 lost deletes were exported, with exit code 0.

**Cause.** The exports skipped tombstones. Printing them does not suffice, because a merge into the oldest table erases them, and in a small
partition every flush is one.

**Fix.** Both print them. Merges keep them while a copy is outside the write set, since an approval may continue from that copy. A quarantine item
tells how far its deletes are erased, and `quarantine export` exits with 1 if a lost one may be among them.

That remains possible under cluster version 2, whose manifest cannot record this; with low disk space; beyond [their bound](kept-deletes-fill-backup.md); and when the
best copy has lost synced writes. Only keeping every delete for ever would cover the last three.

**Test.** `TestQuarantineExportsAFlushedDelete`. In the first case both exports now have 50 of 50. `TestFlushOfClusterVersion2ErasesALostDelete` shows
the remainder. **Cost:** a degraded partition stores the keys of its deleted and expired records.

**The offline export** still exited with 0 after a merge had erased a delete, which a review of the known issues noted. A disk cannot tell from which decree an approval
continues, so `inspect --export` now names the last decree that an erased delete can have, and exits with 1. Failing only for deletes that were erased while a copy
was absent was rejected: an approval can also continue from the archive, or from a disk that lost synced writes.
`TestOfflineExportFailsOnceAMergeHasErasedADelete` and `TestOfflineExportOfClusterVersion2NamesErasedDeletes` fail without it.
**Cost:** most exports of a cluster that deletes or expires keys exit with 1, and so do those of tables from before cluster version 3.

**No complete fix is possible.** Take two histories of equal length with the same live records, in one of which key `a` was set and deleted, and in the other key `b`. Once a merge has
erased the delete and the log is reclaimed, no file has either key, so no export of that disk can name it. Some delete must be erased: a finite disk cannot keep the keys of an
unbounded number, and any of them can be lost later, because an approval may continue from an arbitrarily old image. Refusing deletes instead would leave no way to free a
full disk. The only other source is a comparison with the best copy. That was built, and [deleted live keys](replay-deletes-live-keys.md); it now lists the candidates as `undecidable`.
