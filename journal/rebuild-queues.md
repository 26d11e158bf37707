# Where live writes wait during a rebuild

**Problem.** The write p99 in `rebuild-storm` was 1.5 to 4 times the paused phase's, and sometimes 20 times. 877d2b1 had 1.2 to 1.3 with a
steady load. Nobody had traced it.

## The trace

A temporary build logged each write's latency, each wait at a link's token bucket, each commit, each event that held the loop for 1 ms, and
each decision of the controller. The drill ran on VMs of eight cores, which it keeps 70% busy.

| Where | Evidence | Cause |
| --- | --- | --- |
| The link | 800 to 3,000 waits a second; 15,000 in a run with a p99 of 131 ms | A queue after a measurement counted as noise, which doubled the tolerance. The requests in flight were four times the tolerance, so their bursts caused the next queue |
| The link | Capacities of 10.1 to 21 MB/s on links of 12.5 | The throughput was taken over 30 ms |
| The link | Searches stayed at 20 MB/s for a second or two | Probably the signal: the lowest sample, where a peer's sample may be old |
| The disk | Commits of 170 to 260 ms, also without a rebuild | A side file of the log was never written back, since its frames are smaller than the unit that triggered that. Direct I/O hides this fault |
| The processors | 0.5 to 3.5 s *after* the rebuild, with no wait at any link, the p99 was 1.2 to 2.5 times the paused phase's | 47% more writes, on three copies instead of two, and the verifications |

The last row means that these machines cannot show a ratio of 1.25. Three drills at once on a 32-core VM whose host was busy had paused
p99s of 12 to 143 ms, and showed nothing.

## Versions

So the controller was tuned in a simulation (`node/shaped_cluster_test.go`): the shipped transfer and controller, the drill's token buckets,
and modelled writes. The figures are simulated p99 ratios over a whole rebuild of 13 s, for five seeds. Each row adds to the one above.

| Change | Steady | Bursts | Mixed | Disk | Share of the spare link |
| --- | --- | --- | --- | --- | --- |
| Before | 4.1-8.7 | 3.6-8.4 | 1.5-5.2 | 20-26 | 84% |
| The lower quartile as the signal; requests in flight follow the write latency without a rebuild | 1.1-5.4 | 1.2-4.6 | 1.6-2.1 | 22-26 | 81% |
| Noise doubles a queue's required duration; 100 ms measurements; inbound margin; write-back every 64 KiB | 1.1-1.3 | 1.9-2.4 | 1.3-1.5 | 6.7-7.6 | 77% |
| Intervals of 10 ms; one suffices just above a known capacity | 1.1-1.2 | 1.3-2.1 | 1.3 | 6.1-6.9 | 78% |
| The tolerance and the duration follow the write latency | 1.0-1.1 | 1.0-1.5 | 1.3-1.5 | 4.9-6.5 | 80% |
| A capacity is held for long only if two searches agree (shipped) | 1.05-1.44 | 1.03-1.30 | 1.44-1.52 | 6.3-7.0 | 80% |
| The same from 3 to 7 s, without the searches; ten seeds | 1.00 | 1.00 | 1.16-1.37 | 1.00 | |

At fixed rates the steady ratio is 1.01 at 80% of the spare link, 1.35 at 85% and 1.82 at 90%, because replies from many holders arrive
unevenly. Sending is even, so only the inbound direction has the wider margin.

The last two changes cost latency, and real machines required them. Without the first, four VMs took their jitter for queues, copied 40 to
60 MB/s, and refused 11,000 writes instead of 7,000. Without the second, one run held a false 27 MB/s for five seconds.

**Failed.**

- Requests in flight that follow the transit times' mean deviation, as TCP's timeout does, bring the feedback back: 8.4 in a real drill. As the
  tolerance too: up to 25, simulated.
- Accepting one interval above a capacity that was measured once held 7% of the link for 30 s, in one of 3,000 noise patterns; two more
  missed the limit. With two agreeing searches first, all 10,000 pass; the worst has 77% over a minute.
- A fourfold slower search near the known capacity changed little.

**What it costs.** A rebuild on a saturated link is about a tenth slower. With processes that pause for 8 ms at a time, the simulated
ratio rose from 1.3-1.9 to 4.0-5.4, since a queue must then last about 190 ms. The searches are the remaining tail; a node that remembered its
capacity across rebuilds would need fewer. Flushes and side files are still unpaced.

## Real processes

Eight-core VMs, as above; seconds, and the write p99 in ms while rebuilding. The new side precedes the last two rules on agreement.

| | 62b438b | New | Unthrottled |
| --- | --- | --- | --- |
| Steady | 16.3, 21.0 s; 16, 48 | 17.0, 18.9 s; 13, 58 | 10.4 s; 363 |
| Bursts | 16.0 to 19.7 s; 18 to 48 | 17.1 to 17.5 s; 18 to 30 | |
| Mixed | 15.7, 16.8 s; 19, 33 | 19.9, 20.0 s; 19, 23 | 11.7 s; 440 |
| Disk | 10.8, 11.9 s; 201, 251 | 11.3, 10.9 s; 29, 29 | 7.0 s; 303 |

On an idle 32-core VM, `steady` ran alternately with 877d2b1:

| | Seconds | Write p99 while rebuilding, ms | Ratio |
| --- | --- | --- | --- |
| 877d2b1 | 15.7, 13.3, 12.6 | 6.9, 7.8, 7.9 | 1.30, 1.51, 0.55 (a disturbed paused phase) |
| 4fddcd4 | 13.9, 14.5, 15.8 | 5.9, 6.2, 6.7 | 1.15, 1.32, 1.29 |

On eight cores, waits at the links fell to 100 to 400 a second with a steady load.

## 167 MB/s

Four VMs sustained about 135 MB/s when set to 167, with three cores or six; a slower set had 110. Bare TCP among them, with nothing else running, gave 115 to 261 MB/s
a node, and 177 to 205 on average. The node took 47% of three cores and the tunnel 24%. Writing blocks was 9%, sending 8% and receiving 7%, so no
single copy or checksum would close the gap. Requests in flight for 32 ms changed nothing.
