# A restart leaves a gap in the archive

**Found by** an independent test of the operator's tools. `checkpoint` and a clean stop of all nodes left a gap of about 0.5 s in each partition's restorable times.

**Cause.** The entries that a checkpoint has replaced await their batch only in memory, and a clean stop uploaded no last batch.

**Fix.** A stopping node collects its last batches before it gives up its roles, and waits for the upload only before its exit.

A test of that fix still found a gap after about one stop in ten: a primary lost its role when its backups stopped first, and uploaded nothing. A stopping node now also
uploads the replaced entries of the partitions that it has just ceased to serve.

**Tests.** `TestStaggeredCleanStopLeavesNoArchiveGap`, `TestCleanStopArchivesEveryAcknowledgedWrite`, `TestHungStoreDelaysNoFailoverOfACleanStop`.

**Cost.** A hung store delays the exit by about 2 s, but not the failover.

## Rows 260 and 604

Two more gaps followed: a kill of every copy between a flush and the next batch, and one handoff during a store outage of 12 s, because backups kept replaced entries for only 5 s.
So the mechanism was replaced.

**Invariant.** Every copy keeps each replaced entry, in memory and in its log, until it knows that the store has it, or its backlog exceeds the limit (`node/backlog`).

- A backup asks the partition's server for the range that it has stored.
- Entries that no server claims for 5 s are uploaded by their holder: the server may be a newer copy, or the partition dead.
- The log already has the entries. A replay releases them again at each checkpoint, unless a removal record follows. A reclamation copies the backlog to the side file.

| Option | Why it lost |
| --- | --- |
| Install a flush only once a batch has its entries | Tried: a failing store stopped every checkpoint, and five tests failed |
| Backups read the store | By estimate, 5 flushes a second with at least two requests each, against a budget of 4 |
| Keep entries while the node's own uploads fail | It misses a primary that alone lacks the store |
| A spool file, or logging the entries again, at each flush | An outage would write whole memory tables a second time, before each install |

**Cost.** One small log record for each flush. During an outage each reclamation also writes the backlog.

**Test.** `TestSomeCopyKeepsEachEntryUntilTheStoreHasIt`.
