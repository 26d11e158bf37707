# An approval covered later writes of another branch

**Found by** an independent test. The members' own disks returned after an approved rebuild, and served 20 writes with the gone nodes. The next rebuild
dropped them without a report.

**Cause.** `CoversEntry` compared only ballots and decrees with the approved range.

**Partial fix.** An approval covers no ballot that the other branch opened at a later wall time. The condition only removes coverage. Clock skew can cost a
needless approval, or hide the order.

**Open.** A ballot from before the approval is still covered. The entries' times would have to be compared with the end of the report's window, which the record lacks.

**Tests.** `TestApprovalCoversNoBallotThatAnotherBranchOpenedLater`, `TestApprovalCoversLaterWritesOfAnEarlierBallot`.
