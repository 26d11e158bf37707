# Figures of earlier releases

These stood in `docs/performance.md` at 877d2b1.

| Target | Figure | Result |
| --- | --- | --- |
| Writable 10 times sooner than Ceph | 56 times; 42 with TLS | Met |
| 400 nodes writable in half of Ceph's time, 3.69 s | 2.35 s; 2.45 s with TLS | Met |
| In waves, p99 within 1 s of the second witness | 1.81 s | Missed by 0.81 s |
| Full log, cold start under 2 s | 0.82 s; 0.94 s with 9.5 times the tables | Met |
| `status` and `diagnose` under 1 s and 200 MB | 0.03 s and 0.86 s, at most 76 MB | Met |
| Stall under 600 ms; 1.2 s with the metadata leader | 466 ms; 912 ms | Met on one machine at 400,000 writes/s |
| 30,000 writes per CPU-second | With TLS, 41,682 at the peak and 26,800 at 450,000/s | Met at the peak; 11% short below it |
| 900,000 writes/s on one machine | With TLS, 588,000 on its disk and 898,000 on tmpfs | Missed by 35%, limited by the disk |
| 1,000 nodes recover | 6.3 to 11.3 s | Met |
| Idle node under 1% of a core and 50 MB | 0.35%, 30 MB | Met |

## Cluster version 2 against 96aa0f9

The two programs ran alternately on an otherwise idle 32-core machine, without TLS.

| Measure | Runs | 96aa0f9 | Cluster version 2 |
| --- | --- | --- | --- |
| [`bench/outage.yaml`](../docs/performance.md#mass-recovery): time to writable, s | 9 | 1.96 (1.68-3.10) | 2.06 (1.74-2.68) |
| Time to three copies, s | 9 | 3.40 (2.98-5.02) | 3.93 (3.38-4.43) |
| Writes of unknown outcome | 9 | 871 (584-1,262) | 250 (149-269) |
| [450,000 writes/s](../docs/performance.md#write-path): writes per CPU-second | 5 | 27,489 (27,151-27,562) | 27,995 (27,789-28,042) |
| p50 / p99, ms | 5 | 14 / 84 | 19 / 76 |
| RESP, 240,000 writes/s: writes per CPU-second | 5 | 13,176 (13,107-13,225) | 13,070 (13,033-13,181) |
| p50 / p99, ms | 5 | 20 / 94 | 25 / 112 |

In `salvor drill power-event`, whose outage is shorter than the clients' timeout, no write ends as `UNKNOWN`.

## Separate machines

One run of each size, on three-core virtual machines with TLS and without the fault layer. Twenty-one of 40 racks lost
power, which dropped their unsynced writes, and restarted together with a cold page cache. A separate client wrote to
every partition each 20 ms. Traffic passed through user-space tunnels on the machines' own cores, so latency is far above
a real network's, and processors differed by up to a factor of two.

| | 40 nodes | 400 nodes |
| --- | --- | --- |
| Partitions; dead and read-only | 4,800; 780 and 1,710 | 48,000; 6,240 and 19,470 |
| Time to writable (p50, p99 of partitions) | 1.47 s (0.87, 1.35) | 3.07 s (1.59, 2.06) |
| Until healthy | 2.2 s | 3.6 s |
| Offered writes/s | 90,000 | 900,000, from 30 clients |
| Goodput/s before, during and after the outage | 90,000, 44,000, 90,000 | 900,000, 419,000, 900,000 |
| The median client's write p99 in those phases | 45, 25, 50 ms | 230, 50, 110 ms |
| Acknowledged writes in the checked histories; lost | 5.0 million; 0 | 62.9 million; 0 |

Goodput and latency are rounded from per-second samples. At 400 nodes `diagnose` took 0.17 s. There, 12,000 of the
21 million writes before the outage timed out, for an unknown reason, and none did after the recovery.
