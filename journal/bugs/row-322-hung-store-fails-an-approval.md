# One node's hung path to the store failed an approval

**Found by** an independent test, on real processes. All copies were wiped, and one node's path to S3 dropped bytes. Three approvals failed after 16 s each with
"no metadata leader answered", and the fourth succeeded after 51 s. No key was lost.

**Cause.** An approval awaits a current answer of the archive, and the read of a dead partition waited for the one node that the rotation had chosen.

**Fix.** While that node is silent, one more node reads each second, up to three, and a successful reply of one of them ends the read. The reply of a server
or an assembler is never replaced, since it describes that node's own access, and neither is one from a `file://` store.
If the read has had no answer for 10 s, the approval is refused with a message that names the archive.

**Open (row 323).** With no live node, the approval still ends with "no metadata leader answered" (`TestApprovalWithoutALiveNodeReportsNoLeader`). The refusal first covered that
case too, with a message that blamed the store. It was narrowed after `TestApprovalAwaitsANewArchiveAnswerAfterAnIsolatedPrimary` failed: that test's isolation timeout
passes while the approval is repeated.

**Cost.** A read that takes more than a second runs on up to four nodes.

**Test.** `TestHungStoreOfOneNodeDoesNotFailAnApproval` and `TestApprovalNamesAStoreThatHangsForEveryNode`.
