# An unread archive outranks the history after a rebuild

**Found by** a simulation written for [row 345](row-345-approval-below-archived-ballots.md). The archive had the history of an unseen rebuild whose clock was
an hour ahead. The store failed while the second rebuild's loss was approved. Later syncs succeeded without an alarm, but a restore lacked the new writes.

**Cause.** The archive's record with the highest ballot clips all objects, and that is the record of the abandoned history.

**Fix of the false success.** A server that lists a record with a higher ballot fails its audit, so a sync fails and `archive_behind` appears. If it still has its role and a
lease one lease period later, its own service did not issue that ballot, and it stores a fork marker. With the marker, `archive verify` exits with 3, and `restore`
needs `--allow-gaps`. The same holds for a server under the replaced members' disks. Recoveries had the same mistake: [rows 420 and 421](row-420-archive-of-another-history-is-a-survivor.md).

**Rejected.** Ordering the histories by the objects' modification times: a deposed primary also uploads late. Raising the terms: a seal clips by decree, so it
would accept the other history's lower decrees.

**Open.** That archive takes no further writes of the partition. The operator must set a new URL, after which a restore has them.

**Tests.** `archive_fork_test.go`. `TestApprovalWithoutTheArchiveContinuesBelowItsBallots` asserts the gap, and marks the failed sync as an expected failure.
On real processes the sync and the restore fail, `archive verify` exits with 3, and a restore from a new URL has the write.

**Cost.** After a restore or a rebuild without a node, each new server lists its partition once more.

**Limit.** A cluster that is lost before the marker is stored leaves an archive of the other history, as if the approval had never reached the store.
