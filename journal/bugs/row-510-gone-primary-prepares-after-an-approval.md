# An unacknowledged write of a gone primary stopped its partition (row 510, closed later)

**Found by** the rollback schedules of the simulation, seeds 2807 and 3056.

**Symptom.** An isolated primary was named in `meta rebuild --gone`, and the loss was approved. When it returned, the partition stopped, with a report of decrees that it
had. No acknowledged write was missing.

**Cause.** Each prepared entry with a wall time after the approval counted as possibly acknowledged. In seed 3056 the clocks were correct: the primary still ran, and prepared
entries 1 ms after the approval. In seed 2807 all clocks had jumped back. Both backups had answered the approval's fence, so nothing could commit after it.

**A fix that was undone.** A returning copy got no report if the approval kept its committed entries, and had fenced every other member and learner of its record.
An independent test on real processes then lost acknowledged writes without a report: a copy of the peer's disk had answered the fence, and the original acknowledged later writes.
A needless approval is the smaller harm. Comparing the runs of the fenced disks was not tried. Ignoring all uncommitted entries would be wrong: a disk logs a commit after the acknowledgement.

**Tests.** `TestUnacknowledgedWriteOfAGonePrimaryStopsItsPartition`, an expected failure, and `TestUnloggedCommitAfterAnApprovalIsReported` for the opposite error.
