# The space that a target keeps free

## Problem

A target kept half of its data free ([row 68](bugs/row-068-rebuild-fills-disks.md)), so disks that were over two thirds full got no third copy. A cluster that is 75% full
is 83% full after the loss of a tenth of its nodes. `TestClusterThatIs75PercentFullAbsorbsTheLossOfATenthOfItsNodes` failed at the first third copy, with 10, 40 and 400 nodes.

## What live writes need

One partition takes up to 1.5 times its live data during a merge. A node's partitions do not peak together: its [merge queue](merge-queue.md) staggers
them, and merges at 9% of garbage when space is low, or at 3.5% on a full disk. A node refuses new values below its reserve of an eighth of its
tables, and accepts them again at 15.6%. Tables without garbage reach 3.5% before the reserve if 16.6% was free.

| Headroom | A node of 360 copies fills to | Verdict |
| --- | --- | --- |
| Half of the data | 66% | Right for a few partitions, which cannot be staggered |
| A tenth, as for a second copy | 91% | Below the reserve: the rebuild itself would refuse values |
| A sixth | 86% | Too little for a few partitions, which is the case of row 68 |
| **Half of 32 times the largest copy, between a sixth and half of the data** | 85% | Chosen |

Each row also keeps the largest copy free. The 32 is an estimate, and the figures are calculated: the test runs the shipped placement and choice of targets, without disks or writes.
With writes, such a cluster became read-only, so the thresholds above [have changed](bugs/row-750-garbage-reaches-the-reserve.md).

**Cost.** Above 80% a node's space is low, so its full merges run up to three times as often, and they do not wait for an absent copy. The balancer takes a slot
group for one copy, so with groups of six partitions it moves nothing to a node that is over 79% full.
