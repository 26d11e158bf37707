# A stale node turns an intact replaced disk into an image (row 492, closed later)

**Found by** simulated tests against the fix for row 490, whose cost it is.

**Symptom.** A node is off, the metadata leader changes, and another node's disk is replaced. A rebuild on emptied members that hears the stale node takes the new disk
for an image. Nothing is lost.

**Cause.** No heard disk lists the stale node's last leadership at or after its newest entry. The others that saw it were replaced too, have seen 32 leaderships since, or
trimmed their logs and crashed before they next wrote their identity. The leaderships then equal those of row 490, in which accepting the disk loses writes.

**Not tried.** Writing the identity at each change of leadership would remove the case of the crash, but not the other two.

**Tests.** `TestStaleNodeExposesPeersThatWereAllReplaced` and `TestStaleNodeExposesAReplacedDiskWhosePeerLostALeadership` are marked as expected failures.
