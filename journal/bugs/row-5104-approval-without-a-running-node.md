# Row 5104: an approval without a running node stops the reads of a lone survivor

**Found by** an independent test of the [fix of row 4305](row-4305-unheard-approval-is-undone.md), which had caused it. With all nine nodes down, an approval was stored. The first node to start got no
assignment, so it served none of its other partitions, and `status` blamed it for sending no evidence.

**Cause.** The check asked whether each live node of the roster could learn of the approval, which holds if there is none. And the planner awaited answers to fences that the leader was withholding.

**Fix.** The check covers every live node, and without one, whichever starts first. The leader plans nothing while it withholds an approval, and its alarm names that.

**Tests.** `TestApprovalWithoutARunningNodeIsRefused` and `TestApprovalOfOneHolderIsNotServed`.

**Cost.** A survivor outside the roster, such as one that has just been recommissioned, cannot approve alone. It needs a node of the roster, which may be empty.
