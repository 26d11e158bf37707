# Row 5410: two processes with unreadable revocations ended each other's refusal

**Found by** a review of [row 2501](row-2501-revoked-operator-revokes-others.md).

**Symptom.** A node and a member both had an unreadable file. Once they were connected, both accepted a revoked credential. So did one such process that met a wiped one.
A process that had received only a part of the revocations also stored that part, and refused nobody after a restart.

**Cause.** A process without revocations sends none, and that silence counted as a complete list.

**Fix.** A process stores the file only once it has a revocation, so an empty list cannot replace an unreadable one. Until it has a complete list, it neither sends nor stores any.
It reads the file again every second, so that a passing error, or an operator who deletes the file, ends the refusal.

**Test.** `TestProcessWithUnreadableRevocationsEndsNoRefusalOfAnother`, which fails if an empty list ends the refusal, or if a partial one is sent or stored. On real processes, five with zeroed files accepted a revoked operator, and now refuse everybody until the sixth has started.

**Cost.** If no process has readable revocations, the operator must delete one file and repeat each `revoke`.
