# The last node of a rack gets every partition (row 73)

**Found by** a recreation of other stores' public bug reports. It got all 150, the write p99 was 4.5 s, and intact replicas were dropped.

**Cause.** The rack rule came before any bound on the load.

**Fix.** A bound on a node's share of the copies comes first (`rebuild-progress.md`). The node then got 52, with a mean of 41.

| Outcome | Test |
| --- | --- |
| No node gets over 1.35 times its share, and the rack rule has an alarm | `TestIncident73LastNodeOfARackGetsAboutItsShare` |

**Cost.** Some partitions have two copies in one rack until nodes return.
