# Write path

The target is 30,000 writes per CPU-second. Garbage collection was 17% of a profile, so 828b451 added arenas and
reused buffers. `bench/throughput.sh 9 360 5 100000 10`, alternately:

| Version | Writes per node CPU-second | p99, ms | Peak memory |
| --- | --- | --- | --- |
| 9eb5feb | 25,163, 31,593, 30,759 | 158-4,260 | about 460 MB |
| 402f270 | 31,987, 31,592, 31,376 | 73-112 | about 700 MB |

The expected throughput gain did not appear: the medians differ by less than the range of 9eb5feb. The change
stays for its tail latency, at the cost of memory.

Cost depends on the load of each node, as expected of batching: 43,000 writes per CPU-second at 700,000/s on 9
nodes, 29,000 at 450,000/s, and 2,300 at 50,000/s on 100 nodes. Unpaced, 400 nodes spent 2.3 ms of CPU per
operation at 10,000/s, a third of it in `fdatasync`, which led to `sync_rate`.

The search for the peak, in single runs: 3 nodes gave 273,000 of 900,000 offered, 6 nodes 586,000 of 700,000, and
9 nodes 379,000 of 900,000. Nine nodes sustained 700,000 in two runs of three. All figures include the fault layer.

Without the fault layer, the peak was 647,240 writes/s (593,495 to 697,164) on e420841, and 546,189 (540,663 to 646,000) on
2a85f64 on another machine of the same type, with no change to the write path between them and the same 44,000 writes per CPU-second. Run
alternately with TLS, four times each, e420841 gave 565,000 (496,000 to 639,000) and 42c73ce 561,000 (542,000 to 585,000). So
the difference is the disk's, and the earlier figure was at the top of its range.

## Nine busy nodes at 877d2b1

These figures precede the cycles and remote marks, and have not been repeated.

`FAULT_LAYER=off [UP=--tls] bench/throughput.sh 9 360 LOADERS RATE SECONDS [FLAGS]`, with Zipf keys and 256 B values,
alternately with and without TLS. CPU time covers all nodes with their syncs, flushes and compactions, and excludes the
loaders on the same machine. Partitions hold megabytes, so compaction is shallower than at 10 GB. Latency is the median of
the worst loader's.

| Load | Arguments | TLS | Goodput/s | Per CPU-second | p50 / p99 / p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| Peak: 700,000 offered | `7 100000 16` | No | 546,189 (540,663-646,000) | 44,514 (44,388-46,418) | 334 / 3,391 / 4,620 |
| | | Yes | 587,511 (554,968-650,535) | 41,682 (41,294-42,445) | 440 / 3,162 / 4,391 |
| 900,000 offered | `9 100000 8` | No | 560,273 (556,523-612,693) | 54,493 (49,600-54,609) | 1,270 / 4,424 / 4,948 |
| | | Yes | 584,628 (570,327-584,852) | 48,254 (47,165-48,330) | 864 / 4,162 / 4,850 |
| The same on tmpfs, 12 nodes | `TMPDIR=/dev/shm` | No | 897,361 (896,910-898,386) | 55,353 (54,577-57,170) | 15 / 106 / 152 |
| | | Yes | 897,594 (895,569-897,942) | 53,914 (52,859-54,789) | 19 / 117 / 174 |
| 450,000 offered | `6 75000 10` | No | 449,500 | 27,385 (27,129-27,950) | 14 / 65 / 82 |
| | | Yes | 449,437 | 26,800 (26,506-27,088) | 14 / 61 / 96 |
| Hot key | `6 75000 6 --hot-share 0.1` | No | 448,665 | 28,730 (26,944-28,949) | 18 / 112 / 139 |
| | | Yes | 449,368 | 26,954 (26,713-27,401) | 16 / 95 / 136 |
| RESP | `4 60000 6 --protocol resp` | No | 239,478 | 13,324 (13,055-13,394) | 22 / 117 / 160 |
| | | Yes | 239,433 | 12,971 (12,907-13,977) | 24 / 158 / 205 |
| Reads | `6 75000 4 --read-share 1` | No | 449,833 | 37,916 (37,727-38,879) | 0.7 / 3.3 / 17 |
| | | Yes | 449,891 | 38,076 (37,877-38,094) | 0.8 / 3.5 / 21 |

The disk ends the peak, and varies more between runs than TLS costs. Each write takes 2,730 to 2,940 B of it, for three
logs, tables and side files, so 900,000 writes/s need the whole roofline of 2.5 GB/s; the disk gave 1.5 to 1.8 GB/s. Past the
peak, the excess fails with `TRYAGAIN`, and a small part of it times out. Below the peak, batches are smaller, so each write
costs more CPU time.
