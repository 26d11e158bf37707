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

**What remains** (`TestPostponedDeletionIgnoresACopyThatReturns`): a request that is sent in the lease between the loss of the quorum and the next assignment is postponed, and then deletes the approved keys although a copy with them has returned.
Dropping it needs a new ballot, which was not built.

**Cost.** An approved block stays `DAMAGED` until a quorum runs.
