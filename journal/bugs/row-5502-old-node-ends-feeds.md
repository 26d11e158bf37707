# A decommissioned node with the old binary ended every feed (row 5502)

**Found by** an independent test of the change feed, on 76fac1a5.

**Symptom.** After `upgrade finalize`, each feed failed with "node n3 supports at most 4", although n3 had no copy.

**Cause.** The feed polls every node of the routes, and took any old program as proof of an old cluster version. The finalization skips decommissioned nodes.

**Fix.** Only a node that serves a partition ends the feed. Any other counts as unreachable.

**Test.** `TestRollingUpgrade/*/decommissioned_node`, with the binaries of both releases. **Cost:** none.
