# An archived approval clipped later writes from a report (row 521)

**Found by** an independent test of [row 421](row-420-archive-of-another-history-is-a-survivor.md), on real processes. The replaced members and the gone nodes of a rebuild acknowledged
54 writes, and then had a rebuild of their own. Its reports called them safe, and its approvals moved all of them to quarantine.

**Cause.** A rebuilt record took the archive's seals without a comparison with the heard copies, unless it had an approval of its own.

**Fix.** The archive counts as unreadable if one of its approvals excludes a heard copy's last entry, which is later in wall time.

**Test.** `TestRebuildKeepsWritesThatFollowAnArchivedApproval`. On real processes the approvals kept 45 of 45 writes, and 50 of 50 with a store outage.

**Cost.** The rebuild also ignores the archive, with a warning, if that entry was unacknowledged, or its primary's clock was ahead.

**Limit.** Without a fork marker, a slow clock still hides the writes, as in [row 422](row-422-slow-clock-hides-writes-after-an-approval.md).
