# Write path

The target is 30,000 writes per CPU-second. Garbage collection was 17% of a profile, so 828b451 added arenas and
reused buffers. `bench/throughput.sh 9 360 5 100000 10`, alternately:

| Version | Writes per node CPU-second | p99, ms | Peak memory |
| --- | --- | --- | --- |
| `baseline` | 25,163, 31,593, 30,759 | 158-4,260 | about 460 MB |
| 402f270 | 31,987, 31,592, 31,376 | 73-112 | about 700 MB |

The expected throughput gain did not appear: the medians differ by less than the baseline's range. The change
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
