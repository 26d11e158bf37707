# A failover in the first write after an approval ended as `UNKNOWN`

**Found by** an independent test of approvals.

**Symptom.** A write that was sent after the approval ended with "an approved loss may include the write".

**Cause.** Retries were undecidable for every ballot below that of the first entry after the loss. A failover before that entry moved the bound past a ballot that had lost nothing.

**Fix.** The bound stops at `Record.FailoversSince`, in the log and in checkpoints. The fence of the approved seal cannot serve, because a later seal may subsume it.

**Test.** `TestFailoverInTheFirstWriteAfterAnApprovalHasAKnownOutcome`.

**Cost.** It needs cluster version 3. A recovery from disks before the first write keeps the wider bound.
