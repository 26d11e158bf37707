# Lease length

A short lease ends a stall sooner, and risks declaring a busy node down. Stalls are from `bench/freeze.yaml`.
Overload is 900,000 writes/s offered to nine nodes by `bench/throughput.sh`.

| Lease | Stall: primary, backup frozen | Nodes declared down under overload |
| --- | --- | --- |
| 500 ms, one run | 0.48 s, 0.50 s | 0 |
| 1.5 s, median of three | 1.56 s, 1.61 s | 0 |
| 3 s, one run | 3.11 s, 3.15 s | 0 |

The stall follows the lease. The expected false failovers at 500 ms did not occur, although write p99 reached
2.8 s. That run lasted only seconds and used loopback, with no packet loss and no metadata election, so it does
not show that 500 ms is sufficient on a real network. The default stayed 1.5 s through 877d2b1.

## 400 ms

On 40 machines, 500 ms gave a stall of 0.65 s against a target of 0.6 s, and 2.4 s when the metadata leader failed too. The second
figure was the routers': they left a silent leader after 2.5 s. They now ask the other members after 650 ms.

At 400 ms a heartbeat may be only 300 ms late, and two TCP retransmission timeouts take 600 ms. So the lease still bounds reads, but
the leader waits longer to declare a node down when it has evidence that a dead node cannot produce:

| Evidence | Covers |
| --- | --- |
| A peer has had a probe or an echo from the node | Loss on the one connection to the leader |
| The leader's own tick, or the heartbeats of two other nodes, were late in the last 5 s | A shortage of CPU |

Neither was measured without the other. A lower `TCP_RTO_MIN` was not tried: it needs a recent kernel, and does nothing for CPU.

| Run, at 0e17582 or soon after | Live nodes declared down |
| --- | --- |
| `bench/outage.yaml`, 400 nodes, three runs | 0 |
| The demo on two cores, one run | 0 |
| 40 machines, 90 s of 1% packet loss, 30 s of it in overload | 0 |
| Five local clusters for over a minute, at a load average of 590 to 1,270 on 32 cores | 0 |

The stalls are in [Performance](../docs/performance.md#one-node-fails). The cost is idle CPU. Percent of a core for each of six nodes with 360
replicas, measured side by side for 15 s on a shared machine, where 877d2b1 took 1.07:

| | Lease 1.5 s | Lease 400 ms |
| --- | --- | --- |
| Without probes | 1.07 | 1.54 |
| With probes | 1.36 | 1.71 |

What else the short lease changed:

- A primary dropped a stalled backup after two leases. 800 ms is below the queues of an overload, so that timeout keeps a minimum of 3 s.
- A deposed leader now outlived its nodes' leases. It declared them down, and refused a valid approval token for lack of their
  evidence. The first fix confirmed the leadership before that refusal. The second removed the cause: a silence counts only if a
  quorum confirmed the leader during it.
- A new primary got a decree limit of 64, so the writes that had queued waited for further Raft entries. It now inherits the
  former limit. The gain was not measured separately.

## Planned handoffs

`bench/handoff.yaml --nodes 3 --partitions 12 --rate 10000` on a shared machine. The target is 50 ms.

| Settings | Longest gap between acknowledgements, ms, three runs | Write p50, ms |
| --- | --- | --- |
| Default | 32, 62, 67 | 14 |
| `sync_rate: 3000` | 63, 66, 69 | 14 |
| `mark_holders: 0` | 38, 39, 58 | 7 |

Sync pacing was the first guess, and was wrong. The gap is about five write latencies. It was not broken down further.
