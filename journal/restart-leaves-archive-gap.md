# A restart leaves a gap in the archive

**Found by** an independent test of the operator's tools. `checkpoint` and a clean stop of all nodes left a gap of about 0.5 s in each partition's restorable times.

**Cause.** The entries that a checkpoint has replaced await their batch only in memory, and a clean stop uploaded no last batch.

**Fix.** A stopping node collects its last batches before it gives up its roles, and waits for the upload only before its exit.

A test of that fix still found a gap after about one stop in ten: a primary lost its role when its backups stopped first, and uploaded nothing. A stopping node now also
uploads the replaced entries of the partitions that it has just ceased to serve.

**Tests.** `TestStaggeredCleanStopLeavesNoArchiveGap`, `TestCleanStopArchivesEveryAcknowledgedWrite`, `TestHungStoreDelaysNoFailoverOfACleanStop`.

**Cost.** A hung store delays the exit by about 2 s, but not the failover.

**Open (row 260).** If every copy is killed between a flush and the next stored batch, or stops while the store fails, the gap remains. The tables have the writes,
and the gap is reported. A fix must keep replaced entries on disk until the store has them. `TestKillOfEveryCopyAfterAFlushLeavesAnArchiveGap` shows it.

**A failed attempt.** The primary installed a flush only once a stored batch had its entries. A failing store then stops every checkpoint, and five tests failed, among them
`TestFailedStoreDelaysNoWriteAndTheArchiveCatchesUp`. A timeout on that wait would only shorten the window. **A fix is left to try:** keep the archiver's backlog in the log's side
file, and replay it at the start. That changes the log's format and its reclamation.
