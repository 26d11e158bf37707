# The rebuild with a disk and a link for each node

**Question.** Local nodes share one disk and have no links. With a disk and a link for each node, and real partitions of 2 GB, does a default rebuild hold
its rate (167 MB/s) and its write p99 (1.5 times the usual)? Six storage machines are the fewest that leave four after the loss of two, so that some partitions have
one copy and every survivor both sends and receives. A seventh runs the load and the metadata. The bare links and disks are measured in the same run.

## Setup (d4ca2c80)

Six VMs of four cores with TLS and default settings held 12 partitions of 1.5 GB, in values of 16 KiB. Partitions of 2 GB would not have fitted on four survivors' disks of 24 GB.
Two nodes were killed and decommissioned, and the load was 9,000 skewed writes/s. Traffic passed through user-space tunnels with a round trip of about 2 ms. They took one core of each machine,
and the hosts stole up to 43% of the processors' time. Processors differ by up to a factor of two.

Bare hardware: 1.7 to 2.6 GB/s of direct writes, 2.0 to 3.2 GB/s of reads, 0.12 to 0.29 ms for a synced sector, and 226 to 307 MB/s into each of four machines that all send to each other.

## Result: the rate nearly holds, and the p99 does not

| Run | Moved | MB/s into a node: mean; in the first 20 s | Write p50 / p99 in ms: without; with the rebuild |
| --- | --- | --- | --- |
| Default, two partitions with one copy | 19.1 GB in 40 s | 120; 125 | 19 / 46; 47 / 179 |
| Default, only third copies | 18.4 GB in 54 s | 85; 128 | 17 / 42; 33 / 125 |
| Fixed 20 MB/s, 12 s | | 20 | 21 / 49; 22 / 53 |
| Fixed 40 MB/s | | 39 | 29 / 100 |
| Fixed 83 MB/s | | 80 | 40 / 133 |
| Fixed 167 MB/s | | 132 | 118 / 371 |

Each is one run. The two recorded histories passed, and a scrub of 13.6 million blocks was clean. The default sustained about 150 MB/s from the third to the twentieth second.

- On these machines no controller can meet both goals: the p99 passes 1.5 times its usual value between 20 and 40 MB/s. The tunnels' cost for each packet is the likely reason.
- The default should then have slowed down, since the deadline's floor was about 2 MB/s. It kept 150 MB/s for 20 s at two to three times the usual p99, and ended with budgets of 213 to 298 MB/s.
- The two partitions with one copy shared their source, which also sent third copies. They were writable after 16 to 21 s, and their 3 GB need 10 s of that link.

## The request path on the same machines

| Writes/s | p50 / p99 in ms with marks | Without |
| --- | --- | --- |
| 300 | 15.6 / 32 | 5.6 / 21 |
| 3,000 | 16.3 / 45 | 6.2 / 18 |
| 13,500 | 15.8 / 47 | 9.7 / 49 |

Marks added 10 ms on an idle cluster, which is several round trips. At the highest rate a node sent 27,000 to 41,000 TCP segments a second for 2,250 writes as a primary.

## Second question

Why did the latency limit not act? A model of the link in which writes outlast the start of a pause did not reproduce it. The same machines, with a build that logs each slot of the limiter,
can show the cause. They also show what fewer marks gain on a real network.

Five storage machines held 15 partitions of 0.9 GB, and one was lost. The log showed a baseline of 648 ms, where the p99 was 10 to 25 ms. It came from the overload of the bulk load, over a minute earlier.
A node with small merges in every slot measures its baseline only in the pause of every 32 s, and keeps eight of those. The first guess, that writes in flight raise the p99 of a pause, was wrong or not the main cause, and its change was dropped.

The p99 beside work is an upper bound of the baseline. It now replaces a baseline that exceeds it by the latency factor over 4 s.

| One run each | Baseline of the limiter, ms | Limit | Copied |
| --- | --- | --- | --- |
| Before | 648 | None | 10 GB in under 55 s, at 150 to 400 MB/s on the logged node |
| After | 29 to 88 | 5 to 355 MB/s | 7.8 GB in 55 s |

In the second run the median of the per-second p99s was about 75 ms before the rebuild and during it. That does not show the goal of 1.5 times: the machines were so noisy that the p99 without a rebuild varied from 36 to 131 ms, against 15 to 96 in the first run.

Sending no marks for unawaited records did not lower their cost here. At 300 writes/s the median was 21.9 and 18.1 ms with marks, and 12.6 and 5.9 without.
