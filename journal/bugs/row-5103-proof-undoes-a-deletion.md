# Row 5103: a proof undoes the deletion of an approved block

**Found by** an independent test of the [fix of row 4305](row-4305-unheard-approval-is-undone.md); earlier builds have it too. The approval of a block was confirmed under a lone reader. Two copies then opened
under unconfirmed entries, and 36 keys read as absent. A proof without those two nodes had the approval only, and the intact third copy served the keys again. Without the rebuild, `diagnose` said
meanwhile that the keys answer `DAMAGED` and can be saved.

**Cause.** The keys of a block become absent by a later entry than the approval, the deletion. Reads apply that at once, while the step that ends the pending state needs a write.

**Fix.** The planner records no deletion while the running nodes are no confirmation quorum, so the keys do answer `DAMAGED`. If the holders fail at its commit, it is withheld like an approval.

**Test.** `TestProvenRebuildUndoesNoDeletionOfABlock`.

**A second step.** An independent test of that fix started the intact copy, as `diagnose` advised. It completed the quorum, and the postponed request then deleted its keys. So the primary begins its last
attempt only under a confirmed assignment (`TestCopyThatCompletesTheQuorumRepairsAnApprovedBlock`).

**A third step.** The same test found the stale request in two more ways. The quorum was lost during an attempt that a slow archive had lengthened, so the primary now checks again before it asks
(`TestQuorumThatIsLostDuringTheLastAttemptRepeatsIt`). And a primary of 3dd9de4 has no such check, so the leader postpones only from cluster version 5. That case ran only on real processes.

**The invariant.** Three patches had each narrowed the time in which a request could go stale, and one lease was left. The rule that replaces them: *a deletion reaches the leader that records it within a lease of its last attempt,
and has a quorum at every planning, or it is not recorded.* The primary marks an older request as expired, which covers an election and an outage of the members. The leader marks one that it has postponed.
A primary cannot withdraw a request, because an earlier leader may have proposed it and its checkpoint must not change meanwhile. So the leader answers an expired one with a new ballot, whose primary starts a new last attempt
(`TestDelayedDeletionRepeatsTheLastAttempt`). The earlier checks stay, because they save that ballot.

The first version allowed one lease for each page of the key sets, including its commit. An independent test of it gave the members' disks 300 ms of latency: every ballot expired at its first page, and the partition was
handed off without end. A leader now takes the primary's mark only from the first request that it receives (`TestSlowCommitsOfPagesExpireNoDeletion`).

An independent test of that change started a copy while the pages were committed: the keys were repaired, served, and then deleted. A request now also expires once its primary has repaired one of its blocks,
which cannot repeat without end (`TestRepairDuringTheCommitsOfPagesEndsTheDeletion`). Both finders' scripts pass on real processes. A repair during the commit of the last entry still comes too late: with commits of about 2 s, in 2 of 5 runs. A proposed entry cannot be withdrawn.

**The diagnosis.** Cluster version 4 records a deletion without a quorum, and the flush that removes the block waits for one. `diagnose` took the block for an approval without a deletion, and said that a copy could
save its keys. It now lists only blocks that no deletion has (`TestDiagnosisCallsNoDeletedBlockRepairable`).

**Cost.** An approved block stays `DAMAGED` until a quorum runs. A delayed deletion costs one handoff, and with a `file://` archive a second approval, like any failover. A change request has one more field.

**Closed** by [masks and late copies](../masks-and-late-copies.md).
