# The feed did not report a restore to a cursor at the restore point (row 5508)

**Found by** an independent test of the change feed, on 76fac1a5.

**Symptom.** A consumer printed a write, and crashed before it saved its cursor. The cluster was restored under the same ID without that write. The consumer resumed without a `loss`, and kept the write for good.

**Cause.** An approval is reported wherever the cursor is, by `Record.LostThrough`. A restore skips no decree, so only a cursor beyond its point noticed it.

**Fix.** The losses that a cursor or an export has seen include the fence of the restore. A cursor with another one gets a `loss` at once.

**Test.** `TestFeedReportsARestoreToACursorAtTheRestorePoint`, on real processes.

**Cost.** A new cursor from `oldest` also gets that `loss` in a restored cluster, as it does for an earlier approval.
