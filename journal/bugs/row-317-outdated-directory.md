# A node's outdated directory counts as access to the archive (row 317)

**Found by** an independent test of the operator's tools. One node lacked the mount of a `file://` store, and had archived 10 writes on its own disk. As the primary, it
deleted 38 archived keys after a report without a warning. With every copy wiped and the shared store failing, its position hid the others' errors, and the approval abandoned 2,000 writes.

**Cause.** Any position of the server ended the read and counted as access, and any position discarded the other nodes' errors.
Also, the leader checked only the primary at the time of the approval. A simulated failover to a node without the mount then deleted the keys.

**Fix.** The leader compares the server's range with those of other nodes, and refuses an approval of blocks until it has. The server lacks access if another range starts earlier, or still ends
later when the server is asked again. An error of any node stays in the report. A primary ends an approval that precedes its role instead of deleting.

**Rejected.** Checking the next primary when it requests the deletion: a primary cannot withdraw that request.

**Tests.** `TestApprovalIsRefusedWhileThePrimaryHasAnOutdatedDirectory`, `TestApprovalIsRefusedWhileThePrimarysDirectoryLacksOlderHistory`, `TestApprovalAwaitsTheComparisonOfDirectories`,
`TestOutdatedDirectoryDoesNotHideAnUnreadableArchive`, `TestPrimaryWithoutTheMountEndsAnInheritedApproval`. `TestAdvancingDirectoryRefusesNoApproval` and
`TestSecondApprovalDeletesABlockAfterAnInheritedOne` show that a deletion is still possible.

**Cost.** Only with a directory. A diagnosis of lost blocks takes three to six reads instead of one. A failover, or blocks in a dead partition's report, cost a second approval.
The leader cannot tell which of two directories is the shared one, so a backup's own directory can block an approval until that node is repaired or stopped.

**Limits.** The end of an inherited approval needs cluster version 3.
