# An approval covered later writes of another branch (row 244)

**Found by** an independent test. The members' own disks returned after an approved rebuild, and served 20 writes with the gone nodes. The next rebuild
dropped them without a report.

**Cause.** `CoversEntry` and `mayPrecede` compared only ballots and decrees with the approved range, which has no useful upper bound after a rebuild. A first fix excluded
the ballots that the other branch opened later. It missed a primary that was only cut off, and so kept its ballot.

**Fix.** An approval covers no entry with a later wall time than its own. The seal stores that time, because a failover of an idle partition subsumes it with
a later `Time`. The same mistake was in two more places:

| Path | Now |
| --- | --- |
| A second rebuild hears both branches | The later writes make a second branch, which continues or is reported |
| The gone nodes return to the rebuilt service | The partition stops with a report before their nodes register |
| A second rebuild hears only the later writes, and a disk with the approval returns | The adopted record gets a contradiction for each such copy. An adoption also dropped pending contradictions, and now keeps them |

**The options that lost.** Reporting every committed entry that an approval voids needs no clock, but each gone node's return would stop its partitions again. A check
in the replica would let a wrong clock stop a partition whose metadata was never lost.

**Tests.** `restore_own_disks_test.go`, `TestApprovalCoversNoLaterWriteOfAnEarlierBallot`. On real processes, 20 of 40 writes read nil without a report on the first two paths.
Now both stop with a report of them, and a node that returns with only writes from before the approval stops nothing.

**Cost.** One integer in each seal, and a position and a time for each heard copy while a node is unheard. After a rebuild, a second approval is needed if the lost primary's
clock was ahead, or if it served past the approval until its isolation timeout.

**Limits.** No causal order links the two branches, so a primary's clock that is behind the leader's hides the writes within its error ([row 422](row-422-slow-clock-hides-writes-after-an-approval.md)). The two paths of returned disks need
cluster version 3. [Row 423](row-423-heard-node-returns-with-later-writes.md) extends the report to nodes that the rebuild heard.
