# A second election hides the node that could dispute a wrong start (row 4105, open)

**Found by** an independent test of the fix of [row 4100](row-4100-late-witness-is-ignored.md). The earlier code lost the same keys.

**Symptom.** Two racks and two members restarted with clocks a year ahead. The running node was cut off until after another election. Then 100 of 100 keys expired.

**Cause.** The first leader gives its wrong time to the restarted nodes. The second takes that for evidence, and then ignores the running node.

**Why it is open.** Every trusted time goes back to some start, so a flag can't rank two of them. Each would need the age of its origin, and a rule against nodes that missed a confirmation. That wasn't built.
Any key that is due before the running node returns commits the wrong time anyway.

**Test.** `TestRunningNodeThatMissesTheFirstLeaderAfterAWrongStart`, an expected failure.
