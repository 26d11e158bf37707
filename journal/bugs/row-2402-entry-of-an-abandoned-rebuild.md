# Row 2402: the entry of an abandoned rebuild halts the service

**Found by** an independent test of the rebuilds, with row 3102. One of nine nodes was force-rebuilt, which nothing confirmed. The other eight went on, under a proven rebuild or under the original
members. The first node returned, and halted them.

**Cause.** Any entry of a higher epoch counted as a rollback. A forced rebuild stores its first entry on the nodes that it hears, even if they are no quorum.

**Fix.** `meta/registration/unconfirmed_epochs.go` treats such a disk like one with a promise: the leader assigns nothing, and then raises its epoch. It needs three facts first.

| Fact | Without it |
| --- | --- |
| The disk knows no entry of that epoch to be confirmed, and the log has the revision that the rebuild continued | The higher epoch would hide the disk's evidence of a real rollback |
| Every other node has answered without such an entry, or as many as a proof needs | An unheard node may have confirmed it after this one failed |
| The disk is in no write set, and each partition with a copy on it has two running witnesses | A copy that the partition needs would go to quarantine ([row 4307](row-4307-passed-epoch-discards-witnesses.md)) |

A disk that fails the first, or is in a write set, halts the service at once. The rest may still become true, so the leader waits for the isolation timeout, and then halts with the cause.

**Rejected.** Refusing the node and serving on: it may be the only reachable holder of a confirmed entry, which must halt replaced members (U1). Waiting without a limit: `meta rebuild` needs a halted service.

**Tests.** `TestEntriesOfAnAbandonedRebuildHaltNothing`, and one for each fact in `abandoned_rebuild_test.go`. Both cases above pass on real processes, without an approval.
`TestRebuildKeepsTheWritesOfReplacedMembersBeforeAnApproval` had used this halt to reach its rebuild, and now keeps a node down for it.

**Cost.** The return delays renewals like two elections. A halt for which a node is missing comes one isolation timeout later, and no lease is granted meanwhile.
