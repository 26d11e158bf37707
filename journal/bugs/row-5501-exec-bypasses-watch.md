# The `EXEC` of a cluster client bypassed its `WATCH` (row 5501)

**Found by** an independent test of the clients, on 76fac1a5.

**Symptom.** After one `drain`, 7 or 8 of 32 cluster clients of ioredis, and up to 38 of 96 of node-redis, overwrote a watched key that another client had changed. No command failed.

**Cause.** A watch belongs to its connection, and both libraries can change the connection before `MULTI`:

- ioredis routes each command by its current slots. A node accepts any key, so the slots may have been outdated for long before the `WATCH`.
- node-redis moves the unsent commands of a `nodeClient` to another node when a push takes its node's last slot, after its own check of the watch.

The other node gets the bytes of an unconditional transaction, so it cannot refuse it.

**First fix.** `WATCH` was refused once a connection was known to be of ioredis's cluster client: by its RESP3 handshake, or by 10 to 100 keys of the node's own slots.
The same test then lost updates with RESP2 and one key for each client. No amount of evidence helps, since the first `WATCH` can already be bypassed.

**Fix.** The rule is reversed (`resp/watch_pinning.go`). `WATCH` is refused if the handshake *may* be that of such a client, whatever the keys. Where a standalone client sends the same handshake,
its application says so by a connection name that ends with `standalone`, which every version of both libraries can set. The error names that remedy.
Without a library name, ioredis is known by its ready check, and node-redis by its request for notifications in upper case.

| Alternative | Why not |
| --- | --- |
| `MOVED` for a watch of another node's slot, as in Valkey | A slot can still move between `WATCH` and `EXEC`, and here every failover and handoff moves some |
| Refuse an `EXEC` without a watch while its slot is new on the node | That fails ordinary transactions after each failover, and no time bounds the gap between the two commands |
| Withhold the push from a connection with a watch, or close that connection first | The push of any other node has the same effect, and a paused node can do neither |
| Leave the node one slot | node-redis would keep a dead node. Moving that slot later has the same race |
| Send the ID of the node's next departure with the reply to `WATCH`, so that node-redis ignores that push | Nodes cannot agree on that ID in advance, and the client would keep the dead node |

**Tests.** `TestWatchIsRefusedIfItsClientMaySendExecElsewhere`, `TestWatchIsAcceptedIfItsClientKeepsTheConnection`, and `TestParcelTransactionsOfStockLibraries` with the libraries themselves.
On real processes with the drain, ioredis with RESP2 lost 4 updates before the fix, and node-redis 15. With it they lost none, since each `WATCH` was refused.
The cluster clients of ioredis 4.28.5, 5.3.2, 5.8.2 and 6.2.0 are refused, also with `disableClientInfo`.

**Cost.** A program that watches on a cluster client needs a second client. A standalone client of node-redis with RESP3, its default in version 6, or of ioredis with RESP2 needs that name.
So does an unnamed library that begins a connection with a lower-case `info`. The last release had no `WATCH`, and other transactions are unaffected.

**What remains.** ioredis without a library name and with `enableReadyCheck: false` sends nothing before its application's commands, so it equals go-redis without a name, or `valkey-cli` with lower-case input.
A node could only refuse `WATCH` for all of them. `TestWatchOfAnUnidentifiedClusterClientOfIORedis` is the expected failure.

**Later.** [Two ports](../two-resp-ports.md) replaced the guess about the client.
