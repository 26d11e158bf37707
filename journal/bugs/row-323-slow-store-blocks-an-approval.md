# A slow store blocks the approval of a dead partition (part of row 323)

**Found by** an independent test, on real processes. Each request to S3 took 5 s, and a read of the archive 30 s. Four approvals, 20 s apart, failed after 16 s each.

**Cause.** An approval needs an answer of the last second. The command ended before the read did, and the answer was outdated for the next command.

**Fix.** `recover` repeats the approval for up to 5 minutes while the leader refuses it for an overdue read, and says what it waits for. The leader's rule is unchanged.

**Test.** `TestApprovalIsRepeatedOnlyWhileAnArchiveReadIsOverdue`. On real processes the first command now stores the approval.

**Cost.** With a hung store the command waits for up to 5 minutes, where it failed after 16 s. The case without a live node remains open as row 323.
