# What the fixes of cluster version 5 cost in a power event

`bench/outage.yaml` with `conditional_share: 0.1`, which adds expiring keys, ran with `salvor drill --tls` on an otherwise idle machine with 32 cores: 400 nodes and 48,000 partitions.
`salvor diagnose` ran throughout, with pauses of 0.5 s. The two programs ran alternately, three times each, and every history passed its check. Figures are the median (range).

| | 2832b2e1, before the fixes | 94f81f58 |
| --- | --- | --- |
| Time to writable, s | 2.92 (2.66-3.21) | 2.72 (2.50-2.94) |
| Three copies, s | 7.76 (7.69-13.50) | 7.60 (7.16-8.29) |
| Write p50 before the event, ms | 297 (289-358) | 305 (295-330) |

The ranges overlap, so no cost shows. The host withheld CPU time in the first run of 2832b2e1. The write latency of a small cluster was not measured.

The same method, for the later fixes of clocks, replays, revocations and sick machines:

| | b4377cd3 | 6115136f |
| --- | --- | --- |
| Time to writable, s | 2.74 (2.68-3.04) | 2.61 (2.39-3.40) |
| Three copies, s | 7.73 (7.25-8.18) | 7.30 (6.33-10.72) |
| Write p50 before the event, ms | 307 (299-344) | 305 (281-365) |

These ranges overlap too. The host withheld most CPU time in the slowest run of each program.

And for the clock's invariant, the approvals that every proof hears, the reserves and the bounded links:

| | 76fac1a5 | 92efc049 |
| --- | --- | --- |
| Time to writable, s | 2.99 (2.59-3.06) | 3.06 (2.54-3.32) |
| Three copies, s | 7.75 (6.68-8.34) | 8.09 (7.26-10.42) |

The ranges overlap. The host withheld most CPU time in the slowest run of 92efc049. The cost of flushing at 262,144 operations was not measured.

## All fixes together

The same power event, and `CLIENTS=go bench/requests.sh NODES RATE 3 -read-share 0.1` after it, alternately in three runs each. Every history passed, and no request of the latency runs failed.

| | 2832b2e1, before the fixes | c75f3643 |
| --- | --- | --- |
| Time to writable, s | 2.81 (2.49-3.44) | 2.50 (2.47-3.05) |
| Three copies, s | 7.30 (7.11-13.16) | 7.95 (7.07-8.05) |
| 3 nodes, 7,700 operations/s: write p50, ms | 3.10 (2.99-3.41) | 3.03 (2.93-3.42) |
| Write p99, ms | 8.19 (6.54-9.22) | 6.87 (6.73-8.76) |
| 24 nodes, 60,000 operations/s: write p50, ms | 12.8 (12.6-14.1) | 12.9 (12.1-13.9) |
| Write p99, ms | 34.7 (32.6-40.9) | 33.9 (30.2-39.5) |

Every pair of ranges overlaps, so no cost shows. The host withheld most CPU time in the first run of each program.
