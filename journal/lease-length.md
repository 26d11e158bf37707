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
not show that 500 ms is sufficient on a real network. The default stays 1.5 s.
