# Row 2102: a replay overwrote later writes with those of a discarded branch

**Found by** an independent check of clients' records against the promises, on real processes.

**Symptom.** After a fork, an approval on the kept branch and a forced rebuild, a replay gave 20 of 20 keys the discarded branch's older value.

**Cause.** A record of a checkpoint was applied if its key had not changed since the checkpoint's decree. The discarded branch had raised its own decree limit, so that
decree was above the kept branch's later writes.

**Fix.** Every approval that covers a write bounds that decree by the one after which it continued the history (`limitSince`). That replaces the special cases for
contradictions and rebuilds. A checkpoint also no longer includes a write across a fork or a contradiction (`isSameBranch`). See [the invariant](../replay-invariant.md).

**Test.** `TestCheckpointOfADiscardedBranchYieldsToWritesAfterTheApproval`, and the forks of `TestEachIntactLostWriteHasOneOutcome`. On real processes the 20 keys are now `changed_since`.

**Cost.** None known.
