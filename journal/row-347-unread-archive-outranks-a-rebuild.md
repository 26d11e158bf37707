# An unread archive outranks the history after a rebuild

**Found by** a simulation written for [row 345](row-345-approval-below-archived-ballots.md). The archive had the history of an unseen rebuild whose clock was
an hour ahead. The store failed while the second rebuild's loss was approved. Later syncs succeeded without an alarm, but a restore lacked the new writes.

**Cause.** The archive's record with the highest ballot clips all objects, and that is the record of the abandoned history.

**Open.** The terms are compared only when the leader reads the archive for a rebuilt record. No fix was tried. The archive would have to order two histories that
both have writes.

**Test.** `TestApprovalWithoutTheArchiveContinuesBelowItsBallots`, an expected failure.
