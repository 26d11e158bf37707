# Cluster clients kept a node that was cut off or decommissioned

**Found by** an independent test of the cluster clients.

**Symptom.** With one of four nodes cut off from the cluster, a quarter of the keys of redis-py, ioredis and go-redis failed for a minute or for the whole cut.
After all nodes had been replaced, redis-py knew none of the new ones.

**Cause.** redis-py and go-redis reload the slots after a failed connection or `MOVED`, and got neither. A node that reached no other advertised itself for all slots.

**Fix.** A node without slots sends their connections `MOVED`, once the keys have shown a cluster client. It does so before a command starts, so no write of unknown
outcome is resent. A node has no slots if it knows no leader, completes no call and cannot reach most servers. It then refuses `CLUSTER SLOTS`.

Options that lost: `CLUSTERDOWN` and a closed connection make go-redis repeat a whole pipeline, and change the answers of standalone clients. A map
without the isolated node would make redis-py forget that node for good, even if it is the only survivor.

**Tests.** `TestNodeWithoutSlotsRedirectsOnlyClusterClients`, `TestIsolatedNodeGivesUpItsSlots`, `TestNodeThatIsCutFromAllServersDoesNotAdvertiseItself`.

**Cost.** One CRC-16 for each command of these libraries. go-redis with `MaxRedirects: -1` reports the `MOVED`. A node cannot tell its isolation from the death
of the members and most nodes, so cluster clients then get connection errors or `MOVED` beside `UNAVAILABLE`.

**Open (270).** A connection that has sent too few different keys looks like a standalone client's, for which `MOVED` is an error, and stays
(`TestNodeWithoutSlotsKeepsAClusterClientOfFewKeys`). Both kinds send the same handshake.
