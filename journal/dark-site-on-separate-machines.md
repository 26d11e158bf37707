# The dark site on 42 machines

**Questions.** Local nodes share one disk, and their power cuts are simulated. With a disk and a link for each node, three zones 2 ms apart and real power cuts, does the dark site
recover as it does locally, with a clean history? And does a node's rebuild rate hold from 6 machines to 42? The local drill has 42 nodes, so that is the smallest cluster that compares.

## Setup

42 storage VMs of four cores, three members of two and three clients of six, with TLS and default settings. Every round trip took about 2 ms, through user-space tunnels. The hosts stole 6 to 11% of
the processors' time, and processors differ by up to a factor of two. The load was 30,000 skewed operations/s on 840 partitions.

For the dark site each node held 2 GB. The servers were cut off from the clients and lost their unsynced writes, shared memory and page cache. Four random sectors of each node's tables were overwritten.
After 34 s they started over 20 s, except that four started at 60 s and three never, which were decommissioned at 70 s. Clients resent their refused writes at three times the write rate, and a prober wrote to every partition each 50 ms.

## The rebuild (5ca4d110, one run)

Without zones, each node held 7.1 GB in values of 16 KiB. Two of six racks were killed and decommissioned, so 28 nodes both sent and received, from an empty page cache.

| | Result |
| --- | --- |
| Moved | 93.6 GB, 99% of it within 40 s: 83 MB/s into a node |
| Every partition writable; three copies | 30 s; 48 s |
| Write p99, median of the seconds, in periods of 5 s | 86 to 226 ms without the rebuild, typically 120; 130 to 473 with it, typically 210 |
| Checks | 6.0 million operations passed, and a scrub of 70 million blocks was clean |

Six machines gave 85 and 120 MB/s, so the rate roughly holds, and is half of the goal. The machines were at 55% CPU before the rebuild and at 62 to 70% in it.
108 partitions were read-only after 5 s and 32 after 10 s. The rest took another 20 s. The first guess was that third copies competed with them. The placement explains it: one node had the only copy of 20 partitions,
against a mean of 6.6, and 20 times 120 MB take 30 s at 80 MB/s.

## The dark site

The programs alternated, on two sets of machines. The first run of the new one (5ca4d110) did not record its status, so the series was continued with d8765401. Every history passed, with 4.7 million or more acknowledged writes.
A partition's time counts from the start of the last copy that it needs, or from the metadata quorum if that is later. "One copy" means one among the machines of the first 20 s.

| Run | Two copies: p50; maximum, s | One copy: p50; maximum, s | Approvals | Backlog drained, s | Three copies, s | Moved, GB | Write p99 from 50 to 60 s, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5ca4d110 | 0.55; 1.04 | 11.1; 15.9 | 1 | 31 | | | 50 |
| 56ceeca | 0.44; 2.32 | 46.0; 68.5 | 10 | 76 | 90 | 6.0 | 98 |
| d8765401 | 0.72; 4.94 | 11.2; 40.5 | 0 | 53 | 89 | 8.3 | 105 |
| 56ceeca | 0.42; 1.08 | 50.4; 69.9 | 10 | 77 | 77 | 6.1 | 55 |
| d8765401 | 0.74; 2.06 | 11.8; 16.4 | 1 | 34 | 94 | 8.4 | 132 |
| 56ceeca | 0.49; 1.47 | 46.1; 66.3 | 11 | 75 | 78 | 6.0 | 98 |

- Each approval of the new program was for a table block that was bad on the only copy. Ten of those of 56ceeca in each run were for lone witnesses, which marks now prove.
- The 11 s are the wait of 2 s for a second witness, `replace_lone_after` of 5 s, and the copy.
- The second copies that end those outages cost 38% more bytes, because the late machines then return. Three copies came later than in two of the three runs of 56ceeca; the last few partitions took 10 s or more, which was not traced.
- In the third run some partitions were still degraded from the preload when their copies were listed, so its maxima may count from the wrong machine.

## 960 nodes on 120 machines

**Question.** 960 local nodes do not become healthy with the default lease, and fill the machine's 32 cores. Is that the machine, or does the default fail at the target's size? Only 120 hosts with their own cores can tell.

It is the machine. 120 VMs of three cores ran eight empty nodes each (2fede8aa, default settings, TLS, 48,000 partitions), beside three members of eight cores and 5,000 operations/s. The cluster was healthy 6 s after `bootstrap`.
Each half of the hosts then lost power once. The times are from `status`, polled about every 0.3 s, and count from the first start.

| Dead partitions | Their hosts start within | All writable | Three copies |
| --- | --- | --- | --- |
| 6,071 | 0.02 s | 2.1 s | 5.9 s |
| 5,876 | 0.7 s | 3.2 s | 5.8 s |

No approval was needed, and the history of 674,543 acknowledged writes passed. From 27 s after the second recovery, up to 492 partitions were degraded for under a second, six times in 14 s, and the leader declared four more nodes down than had lost power.
A stall of the hosts is likely, and was not verified. While half of the hosts were off, empty partitions with one copy got their second at about 830 a second.
