# Measuring requests without slowing them

## Problem

An operator could see request counts by status and one write p99. Nothing named a slow operation, or a hot partition or key.
The CPU time per operation is a headline figure, so the permanent part had to cost well under 1% of it: 200 ns at 21 µs.

## Design

Every request ends in `replicaHost.Respond`, whatever its kind or protocol, so that is the only hook. It appends to a slice. The loop
reads the clock once for each received batch and once for each iteration, and then buckets the slice.

| Option | Outcome |
| --- | --- |
| Time one request of each batch | Not built. A slow scan among fast reads would mostly escape the log, and counting all turned out to be cheap enough |
| `prometheus.Histogram` | Not built. It uses atomics for state that one goroutine owns. The library only encodes the scrape |
| Count keys permanently | 308 ns a request, or 1.5%, for distinct keys. So keys are counted only while `top` asks |
| Rates in heartbeats | Not built. It needs a version gate and a quorum, and sends 48,000 rows to the leader all the time. `top` asks the nodes itself |
| Misra-Gries with 1,024 keys | Chosen. Unlike Space-Saving it needs no heap and never overstates a key. Reporting the requests since a key's insertion instead of its weight makes a key that is never evicted exact |

## Cost

`BenchmarkRequest` of `node/traffic`, three runs, in ns a request:

| No `top` | `top` of a reader | `top` with keys, all distinct |
| --- | --- | --- |
| 34 to 35 | 53 to 54 | 306 to 310 |

That omits the 24 bytes by which `replica.Caller` grew. The whole change, by `bench/requests.sh 3 100000 5 -read-share 0.9 -keys 100000` with the Go client, TLS,
one member and tmpfs, alternately on five cores of a busy machine, in µs of the nodes' CPU for each operation:

| Before | 20.65 | 21.90 | 21.78 | 22.03 |
| --- | --- | --- | --- | --- |
| After | 20.80 | 21.57 | 21.63 | 21.90 |

The difference is below the noise. The microbenchmark predicts 0.16%.

## Checks against a known load

`salvor load --rate 10000 --skew 0 --hot-share S`, with 30% reads and TLS. One run each, on a busy machine.

| Cluster | Offered to the hot key | `top` reports | Total | Time of `top` |
| --- | --- | --- | --- | --- |
| 6 nodes, 64 partitions, `--duration 5s` | 2,000/s | 1,984/s | 3,030 reads/s, 6,945 writes/s | |
| 400 nodes, 48,000 partitions | 1,000/s | 1,061/s | 10,998/s, while the load caught up at 10,800 to 11,000/s | 3.1 s, 74 MB |
| The same with 50 nodes killed and one paused | 1,000/s | 1,250/s, while the load caught up after a stall | 10,475/s | 3.2 s |

The 400 nodes had one member and `lease=5s`. With three members and the default lease they did not become healthy within 20 s on that machine.

## Wrong guess

`log_sync_seconds` first covered one slow group commit. With a disk latency of 150 ms, writes took 305 ms and it explained 152: a write
waits for the running commit, and then for its own. It now covers two. The time that a write waits for each backup is not recorded.
