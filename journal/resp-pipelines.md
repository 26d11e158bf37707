# RESP pipelines: order, hot keys and memory

## Order on one key

A pipeline must run concurrently, yet two writes of one key must apply in order, also when the first is
refused and retried.

| Option | Verdict |
| --- | --- |
| Send both, and rely on the order of the TCP stream | Rejected unbuilt. A node can refuse the first and accept the second, and then the first cannot be retried, so each failover becomes visible |
| One request per key at a time | Correct, but one command per commit |
| The same, and consecutive waiting `SET`s share the last one's request | Chosen. All of them are pending at once, so they can be linearized back to back |

`redis-benchmark -c 1` on one key, against fake nodes that answer after about 3 ms (one run each):

| Command | Pipeline depth | Requests/s |
| --- | --- | --- |
| `SET` | 1 | 332 |
| `PUT`, which does not share requests | 64 | 369 |
| `SET` | 64 | 11,200 |
| `SET` | 512 | 84,300 |
| `GET` | 64 or 512 | 5,800-5,900 |

`PUT` does not share, because a receipt names one entry with one value. With 50 connections, depth 16 and
100,000 keys, a server with GOMAXPROCS=2 forwarded 186,000 `SET`s and 174,000 `GET`s per second, and its
resident memory peaked at 19 MB.

## Memory

redcon's server buffers a whole command before anything can refuse it, so only its encoders are used. The
parser yields one length at a time, and a refused command is answered at once and then skipped.

The size of a `GET` reply is unknown until it arrives, so a connection awaits at most 32 values. That is
the limit on `GET` in the table above. Complete replies leave the 1,024-command window for a byte-bounded
buffer: go-redis writes a whole pipeline before it reads, and would deadlock against a window alone. Each
connection has 64 KiB outside the shared budget, so clients that never read cannot block small commands.

The request timeout is 4 s because go-redis resends a command after 5 s without a reply, which would repeat
a write of unknown outcome.
