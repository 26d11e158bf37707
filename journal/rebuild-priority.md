# Priority for live traffic, and a measured capacity

## Problem

On 40 machines, 877d2b1's copy rate fell from 8 to 2 MB/s a node while 2,520 partitions refused writes. Unthrottled, the same
nodes copied 105 MB/s. The controller compared the write latency with a baseline, and the rebuild moves that baseline by
succeeding: with no copy running, the p99 was 25 ms while those partitions refused writes and 48 ms once they took them.

## Options

| Option | Verdict |
| --- | --- |
| Socket priority and DSCP | Built, and not measured by itself. A FIFO, such as a cloud's rate limiter or the fault layer, ignores it |
| A small fixed window | Not built. A write crosses six queues, and two requests of 16 KiB are 2.6 ms in each at 12.5 MB/s |
| `ioprio` for the copy's writes | Not built. It is per thread, needs a scheduler that honours it, and an ext4 journal commit waits for the slow writes |
| Keep the queue in the process: count live bytes at the sockets, and let blocks take the rest of a measured capacity | Chosen |

The capacity is a throughput, so a delay only says when to measure it. A false signal is undone when it recurs at the lower rate.

## Versions

Single runs of `bench/rebuild-storm.sh`: seconds, and the write p99 over the paused phase's.

| Version | Machine | Steady | Bursts | Mixed sizes | What the trace showed |
| --- | --- | --- | --- | --- | --- |
| The old controller (6a85a20) | Two drills at once | 16.6, 2.2 | 17.8, 1.6 | 19.5, 2.8 | |
| Signal: the fastest of 16 live writes. Any later queue undoes the measurement (9fc694a) | The same | 15.8, 4.2 | 14.8, 6.6 | 16.1, 57 | The first measurements were mostly within 5% of the link. Unpaced checkpoints then caused real queues, which counted as noise |
| Checkpoints are paced too, and 3 s without a queue confirm a measurement (102364d) | Idle | 15.0, 1.5 | 16.1, 1.4 | 16.8, 2.3 | Early false measurements, at a tolerance of 1 ms |
| The same, once writes waited for remote marks | Shared | 15.9, 18 | | | Requests were sized by the current latency, which they raised |
| Requests sized by the baseline (3dcba25) | Shared | 11.9, 13 | | | That was not the cause. Each write now waits for many nodes, so one node's queue looked like noise to all, and each restarted its search |
| Signal: the transit time of the transfer's own requests, less the wait at the holder | Shared | 14.7, 2.0 | | | Nodes without writes of their own counted as idle and overshot, although they held marks |
| Idle means no live bytes (1b1d94f) | Shared | 13.5, 1.3 | | 18.4, 1.8 | The tail is the first search |
| The same controller, after further changes to the write path (fd9a454) | Idle | 15.8, 2.8 | 15.1, 1.5 | 16.5, 4.2 | Not traced |

**The goal of 1.25 is missed.** With a steady load this is worse than the old controller, which had 1.2 to 1.3 on the old write path. It was
not run on the new one. The last row is unexplained; the first search and the checkpoints at the rebuild's end are suspects. With modelled disks of
40 MB/s the ratio is 3.1: the page cache absorbs writes, so 30 ms overestimate the capacity by up to a third. A run over veth links with
`tbf` took 24 s with a p99 of 147 ms, against 25 s and 1,028 ms unthrottled, and another 37 s against 19 s, both at a load average above 100.

`bench/rebuild.sh` at 167 MB/s reached 150 MB/s with a p99 of 22 ms at 9fc694a, and 154 with 33 ms before it. At fd9a454 it reached 93 with
207 ms. That loss was not traced. The write path, remote marks and fa7acdd all lie between the two.

Live latency was first preferred as the signal because it needs no new field and covers the disk. That was the wrong guess.

Two earlier faults showed on a loaded machine. A queue at low usage counted as a measurement, and four in a row took the rate from
4.4 to 0.5 MB/s; such a queue must now last 300 ms. And a pacer that ran a second ahead held the rebuild at its floor for seconds.

Of 10,000 simulated noise patterns, 15 missed the test's limits of 70% of the capacity over a minute and 75% over the last 10 s:
the worst were 66% and 73%. The test drew from them at random, and was first reduced to a grid of 64 that has none of the 15. That
hid a fault. Noise during a search measures the rate itself as the capacity, and that was used for 20 s if the noise stayed away for 3 s.
A measurement of at least 98% of the rate is now used for 1 s, unless it agrees with the previous one. All 10,000 pass, as do
10,000 with other seeds; the worst are 78% and 81%. The random draws are back, beside the grid. The drills above predate this change.

Serving the copy with the fewest bytes left starved a slightly larger, busier partition. The order is now that of fair queueing.
`TestOneSourceKeepsItsBudget` overshot because a node applied a new budget only at its next tick.

On the 40 machines, with admission control and a shorter `replace_lone_after` as well, refused writes fell from 7.42 million to
0.64 million (d485de0) and 0.52 million (dbdfbc7), at up to 75 MB/s a node. These runs do not isolate this change. The p99 was
190 to 295 ms during the second copies: the processors were the bottleneck, and second copies ignore the backstop by design.

## The disk

CPU seconds per GB of one thread that writes a file on ext4, in two runs on a loaded VM:

| Write size | Sync every 8 MiB | `sync_file_range` every 256 KiB | `fdatasync` every 256 KiB | `O_DIRECT` |
| --- | --- | --- | --- | --- |
| 16 KiB | 0.86, 0.68 | 1.56, 1.11 | 2.84, 1.41 | 8.95, 4.56 |
| 256 KiB | 0.60, 0.41 | 1.00, 0.65 | 1.09, 1.08 | 0.48, 0.48 |

`sync_file_range` was chosen, since its cost hardly depends on the request size. Waiting for each call cost a third of the peak rate
of merges (345 to 230 MB/s) and of unthrottled copies (1.2 to 0.8 GB/s), so large writes now overlap with it (fa7acdd).

Batching eight TLS records for each system call, encoding off the event loop, and releasing a copy's cached pages were not
measured apart.

`rebuild-queues.md` traces the missed latency goal, and replaces the rules for noise.
