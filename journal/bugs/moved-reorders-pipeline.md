# `MOVED` reordered the writes of a redis-py pipeline

**Found by** an independent test of the first fix in [cluster-client-keeps-isolated-node.md](cluster-client-keeps-isolated-node.md), which caused it.

**Symptom.** A node lost and regained its slots while a pipeline arrived over a slow link. Two `SET`s of each key were acknowledged, and 3,691 to 5,898 of 15,000 keys
ended with the first value.

**Cause.** The redirection ended at the first command that found the read buffer empty, which also happens inside a pipeline. The second `SET` ran, and the
library then resent the first.

**Fix.** redis-py and go-redis get no `MOVED` again. A node cannot tell where a pipeline ends, so it has no safe time to end a redirection.

Options that lost, by reasoning: an idle time is also a network stall. A redirection that never ends sends pooled connections away from a node that has returned.
After a closed connection a library resends the redirected and the unanswered commands to different nodes.

**Cost.** These libraries keep an isolated or decommissioned node, as they did before (270).

**Test.** `TestSlowPipelineKeepsItsOrderWhileItsNodeLosesAndRegainsSlots`.

**The same change broke standalone clients.** The same test found that 30 consecutive identifiers can all lie in one node's slots, because CRC-16 is linear. That node took the
connection for a cluster client's, and answered every command with `MOVED` while it was drained. This fix ends that too. It [stays open for ioredis](row-241-standalone-ioredis-gets-moved.md).
