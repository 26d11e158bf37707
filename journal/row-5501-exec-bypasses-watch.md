# The `EXEC` of ioredis's cluster client bypassed its `WATCH` (row 5501)

**Found by** an independent test of the clients, on 76fac1a5.

**Symptom.** After one `drain`, 7 or 8 of 32 clients overwrote a watched key that another client had changed. No command failed.

**Cause.** A watch belongs to its connection. That client routes each command by its current slots, so after a refresh it sends `MULTI` to a node that has no watch.
A node accepts any key, so the slots may have been outdated for long before the `WATCH`.

**Fix.** `WATCH` is refused on a connection that is known to be of that client: by its handshake (version 6 with RESP3, without the request for notifications), or by its keys, as for `MOVED`.
The error names the remedy, a standalone client.

| Alternative | Why not |
| --- | --- |
| `MOVED` for a watch of another node's slot, as in Valkey | A slot can still move between `WATCH` and `EXEC`, and here every failover and handoff moves some |
| Refuse an `EXEC` without a watch while its slot is new on the node | That fails all ordinary transactions of ioredis after each failover, and no time bounds the gap between the two commands |
| Refuse `WATCH` on every connection of ioredis without notifications | That includes each standalone client with RESP2, whose watches are safe |

**What remains.** With RESP2 the two clients send the same bytes, until 10 to 100 keys of different slots have told them apart. A client that sends no library name is never identified.

**Test.** `TestParcelTransactionsOfStockLibraries`, `TestWatchIsRefusedOnceTheKeysIdentifyTheClusterClientOfIORedis`, and for the rest `TestWatchOfAnUnidentifiedClusterClientOfIORedis`.
On real processes with the drain, the cluster clients lost no update, since each `WATCH` was refused, and standalone clients lost none in 8,579 transactions.

**Cost.** A program that watches on the cluster client needs a second client. So does a standalone one of version 6 with `maintNotifications: "disabled"`, or it removes that option.

## node-redis

The same test found lost updates with `WATCH` on a `nodeClient` of node-redis's cluster client: up to 38 of 96 clients during a `drain`. When a push takes a node's last slot, the
library moves that connection's queued commands to another node, after its own check of the watch. No fix was built, since each candidate fails:

| Candidate | Why not |
| --- | --- |
| Refuse the `WATCH` | That connection has the handshake of a standalone client, and may use any key |
| Withhold the push from a connection with a watch | The push of any other node has the same effect |
| Leave the node one slot | The library would keep a dead node for good. Moving that slot later has the same race |
| Refuse transactions without a watch after such a push | Each rolling restart would fail ordinary transactions, which this library never resends |
