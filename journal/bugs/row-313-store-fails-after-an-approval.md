# A store that fails after an approval lets archived keys be deleted (row 313)

**Found by** the work on row 311, which left it open. A report had no warning, the store then failed, and the approval deleted 36 of 1,000 keys that the archive held.

**Cause.** The primary took an error or a timeout of the archive for "no data". It could not wait instead, since an approval must also work while no node
reads the store, and nothing told it which report the operator had seen. The token did not either, so a failure between the report and the approval had the same effect.

**Fix.** A report that warns of an unread archive has the suffix `-noarchive` in its token. Any other token sets `Record.AwaitsArchive`. If the archive then fails
the last salvage or the last read of the archived table, the primary ends the approval. The blocks get a new report, and `recover` exits with 3.
An approval that arrives during another's last attempt gets its own.

**Rejected.** Setting the flag from the leader's read at the time of the approval: that is not the report that the operator saw.

**Tests.** `TestPrimaryLosesTheStoreAfterAnApproval`, `TestApprovalEndsIfTheArchivedTableCannotBeRead`, `TestApprovalOfAWarningDeletesABlockAfterAnEndedApproval`.
On real processes with a `file://` store, 36 keys were lost before the fix, and none after it.

**Cost.** A field of the record in cluster version 3. One failed request costs a second approval.

**Limits.** The fix needs cluster version 3. It ignored the errors of a restore's source ([row 319](row-319-unreadable-restore-source.md)),
and a later primary without the mount of a directory ([row 317](row-317-outdated-directory.md)).
