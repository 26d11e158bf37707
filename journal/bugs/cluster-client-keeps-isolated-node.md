# Cluster clients kept a node that was cut off or decommissioned (open for redis-py and go-redis)

**Found by** an independent test of the cluster clients.

**Symptom.** With one of four nodes cut off from the cluster, a quarter of the keys of redis-py, ioredis and go-redis failed for a minute or for the whole cut.
After all nodes had been replaced, redis-py knew none of the new ones.

**Cause.** redis-py and go-redis reload the slots after a failed connection or `MOVED`, and got neither. A node that reached no other advertised itself for all slots.

**Fix.** A node has no slots if it knows no leader, completes no call and cannot reach most servers. It then refuses `CLUSTER SLOTS`, and ioredis gets its `MOVED`.

Options that lost: `CLUSTERDOWN` and a closed connection make go-redis repeat a whole pipeline, and change the answers of standalone clients. A map
without the isolated node would make redis-py forget that node for good, even if it is the only survivor.

**Tests.** `TestIsolatedNodeGivesUpItsSlots`, `TestNodeThatIsCutFromAllServersDoesNotAdvertiseItself`.

**Cost.** A node cannot tell its isolation from the death of the members and most nodes, so cluster clients then get connection errors or `MOVED` beside `UNAVAILABLE`.

**Open (270).** redis-py and go-redis stay (`TestNodeWithoutSlotsKeepsAClusterClient`). Sending them `MOVED` worked, but
[lost writes](moved-reorders-pipeline.md) and was undone.
