# A second election hides the node that could dispute a wrong start (row 4105)

**Found by** an independent test of the fix of [row 4100](row-4100-late-witness-is-ignored.md). The earlier code lost the same keys.

**Symptom.** Two racks and two members restarted with clocks a year ahead. The running node was cut off until after another election. Then 100 of 100 keys expired.

**Cause.** The first leader gave its wrong time to the restarted nodes. The second took that for evidence, and then ignored the running node.

**Fix.** Each trusted time names its origin, and [the older one wins](row-2133-clock-invariant.md) whenever it arrives. A node never replaces its own by one of a lower rank.

**Tests.** `TestRunningNodeThatMissesTheFirstLeaderAfterAWrongStart`, and the property test. On real processes, 20 of 20 keys expired before the fix, and none after it.

**Limit.** A request for a due key before the running node is heard commits the wrong time. That node may as well be dead, so this is the rest of row 2133.
