# An unacknowledged write of a gone primary stopped its partition (row 510)

**Found by** the rollback schedules of the simulation, seeds 2807 and 3056.

**Symptom.** An isolated primary was named in `meta rebuild --gone`, and the loss was approved. When it returned, the partition stopped, with a report of decrees that it
had. No acknowledged write was missing.

**Cause.** Each prepared entry with a wall time after the approval counted as possibly acknowledged. In seed 3056 the clocks were correct: the primary still ran, and prepared
entries 1 ms after the approval. In seed 2807 all clocks had jumped back. Both backups had answered the approval's fence, so nothing could commit after it.

**Fix.** A returning copy gets no report if the approval keeps all its committed entries, and the approval's stored evidence has every other member and learner of the copy's record,
each with a log that reaches those entries. Ignoring all uncommitted entries would be wrong: a disk logs a commit after the acknowledgement.

**Tests.** `TestUnacknowledgedWriteOfAGonePrimaryStopsNoPartition`, and `TestUnloggedCommitAfterAnApprovalIsReported` for the opposite error. Both seeds pass. The case was not run on processes.

**Cost.** No format changes. A copy with an unfenced peer is reported as before. [Row 513](row-513-second-rebuild-reports-an-unacknowledged-write.md) remains.
