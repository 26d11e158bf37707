# The CPU time of RESP

RESP was reported to cost twice the CPU time of the Go client. `bench/protocols.sh`, which `bench/requests.sh` has replaced, measured the time of all nodes for each operation, under the
default open-loop mix of `salvor load`. Medians and ranges of three runs of 2 s on an idle 32-core machine, in microseconds:

| Variant | 6 nodes, 20,000/s | 24 nodes, 40,000/s | Median write on 24 nodes |
| --- | --- | --- | --- |
| Go client | 229 (224-231) | 164 (161-175) | 13.5 ms |
| RESP | 287 (284-288) | 230 (228-257) | 23.0 ms |
| A yield before each forwarded batch (kept) | 278 (278-279) | 225 (224-238) | 25.6 ms |
| Forwarding connections read in the node's cycles | 277 (273-281) | 228 (202-231) | 28.7 ms |
| RESP connections too (a978ac4, reverted) | 285 (280-289) | 234 (227-239) | 29.6 ms |
| All three | 284 (281-285) | 219 (205-240) | 28.7 ms |

The gap is about 60 microseconds: a factor of 1.25 to 1.4 here, and more where the rest is cheaper. In a profile of a node that forwards single commands, system
calls take 54% and writes to sockets 33%. A command needs a reply and two packets between nodes that the Go client's batches avoid, and slots cannot steer a client to the primary.

Wrong guess: reading in cycles would batch those packets. With 24 nodes each link forwards 70 commands a second, less than one for each cycle.

With pipelines of 16, writing replies took 10% of the forwarding node, because each node's responses caused a write. Replies now wait
up to 5 ms for those of the commands that arrived with theirs. Write calls for each command on that node, in two runs of `redis-benchmark -P 16` on six nodes:

| Replies wait | `SET` | `GET` |
| --- | --- | --- |
| Never | 0.27-0.28 | 0.20-0.21 |
| 1 ms for any later command | 0.24-0.25 | 0.17-0.18 |
| 5 ms for commands of the same read | 0.21 | 0.14-0.15 |

A command also makes up to four allocations fewer, which was not measured alone.

## Against 877d2b1

`PIPELINED=300000 bench/protocols.sh 24 40000 4`, three alternating runs on an idle 32-core machine. `docs/performance.md` at f80e835
has the ranges of the last two columns.

| | 877d2b1 | 84f3d59 | 84f3d59, `--prefer-latency` |
| --- | --- | --- | --- |
| Go client, µs | 395 (386-400) | 147 | 299 |
| RESP, µs | 468 (462-470) | 221 | 378 |
| The gap in each run, µs | 75, 69, 76 | 70, 56, 74 | 79, 79, 91 |
| Go write p50; p99, ms | 7.0 (6.7-7.4); 13 (11-18) | 12.6; 27 | 6.7; 14 |
| RESP write p50; p99, ms | 7.8 (7.1-8.0); 39 (30-100) | 22.0; 58 | 7.4; 41 |
| Read p50 of Go; of RESP, ms | 1.3 (1.1-1.4); 6.0 (3.0-6.5) | 2.8; 21.4 | 1.0; 5.1 |
| Pipelined `SET`s a second; µs | 70,800 (62,300-72,700); 262 | 35,100; 134 | 72,500; 192 |
| Pipelined `GET`s a second; µs | 166,000 (150,000-176,000); 39 | 204,000; 27 | 212,000; 25 |

RESP takes under half of its former CPU time, but **the gap did not narrow**, and the factor rose from 1.2 to 1.5. In an earlier series, the gaps were
68, 75 and 71 µs for 877d2b1, and 78, 78 and 74 µs for c1e10fd.

**The default is a regression in latency.** With [cycles](cycle-period.md), the median RESP write takes 2.8 times as long and the median RESP read 3.6 times.
Pipelined `SET`s, which wait for their replies, reach half the rate. That led to `--prefer-latency`, which turns the cycles off. It restores
877d2b1's latency and rate, at 76 to 81% of its CPU time in the open loop.
