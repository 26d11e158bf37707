# One scheduler for a node's background I/O

**Problem.** On 400 machines the lone sources of e2314da2 used 4% of their links. Both ends started at 4 MiB/s, doubled every 300 ms, took jitter for a
queue, and held the result for up to a minute. Three places rewrote the rate. `wal.Log.Verify`, garbage estimates and deletions ran outside it.

**Result.** `storage/ioscheduler` owns both directions of the link and the work on the disk. The leader only supplies the floor.

| | e2314da2 | Now |
| --- | --- | --- |
| Lines, with the glue in `storage/transfer` and `node` | 1,602 | 1,500 |
| Named constants there | 110 | 69 |
| Feedback | Capacity search, latency limiter, and the node's own rules | Congestion control for each direction, and one latency loop |

The aim of a single loop was missed. The latency loop needs seconds, and a second copy ignores it, so the link needs a control of its own.

## Options

| Option | Verdict |
| --- | --- |
| Only a delay-based window | Not built for quiet paths. It keeps one request queued at each of five hops: 1.3 ms each at 12.5 MB/s, about twice the write p99 by calculation. A token bucket gives no delay before it is empty, so only a rate below it is harmless. Chosen for noisy paths |
| A window at the source | Needs acknowledgements, which e2314da2 does not send. The targets' windows bound the source's queue instead |
| Rates pinned at 88% of the spare link | Simulated: 87% of the link at 1.00 times the p99. So the pacer was sound, and all error is in the estimate |
| A fast search, short holds, and probes at common wall times | Chosen for quiet paths |

## Versions of the congestion control

Simulated in `node/shaped_cluster_test.go`: nine nodes on 12.5 MB/s, from 3 to 7 s, with one to three seeds. None of these was committed.

| Version | Share of the link; p99 ratio | What the trace showed |
| --- | --- | --- |
| Growth for each reply, as in TCP; the highest delay of a hold counts as noise | 46%; 43 | Rates of 40 times the link. Nodes learned each other's queues as noise |
| The rate is at most twice the throughput; the fastest request of a round is the signal | 82%; 6.1 | A flow that its window limits has gaps, so the minimum hides the queue |
| The median is the signal; a round that is mostly one gap is ignored | 80%; 3.8 | A queue at a peer lowered the capacity by half, and the next search disturbed the others |
| One queue lowers a confirmed capacity by at most 5% | 82%; 1.06 | Over the whole rebuild still 1.9, from the searches |
| A queue must last 10 ms instead of 40, and an expected one counts at once | 82%; 1.02 (1.04 over the whole rebuild) | Noise now collapsed the rate |
| A delay without a shortfall of the throughput is noise | The same, but 7.3 on shared links | With several parties a shortfall is the norm |
| After four decreases, double the tolerance and search again | The same, but up to 54 on shared links | Each node's higher tolerance was the others' noise |
| Not on a shared link; windows ignore that tolerance; late timers count as jitter (c6799dc4) | 82%; 1.02 on shared links | Stalls leave 65 MB/s, where e2314da2 had 2.3 |

## What real machines showed

c6799dc4 passed every simulation, and was worse than e2314da2 on 40 virtual machines: sources sent 40 of 490 MB/s. Under load every hop waited 5 to 30 ms for processors,
with punctual timers. The simulated noise was too small and too short. Three local nodes at a load average of 150 copied 9 MB/s.

| Change | Gain |
| --- | --- |
| A delay budget of up to 64 ms, and a tolerance from the spread of the writes | 9 to 27 MB/s locally, at a lower load. False queues still cut the rate from 275 to 11 MB/s. The spread was dropped |
| No holds from a write p99 of 16 ms, or without writes: the rate only sizes the windows (47e55000) | 360 copies of 5 MB on a busy machine: 34 to 176 MB/s. On 40 machines, half of the lone partitions were writable after 8.8 s instead of 10.6 |
| Those windows stay at the recent peak throughput (01c12946) | A delay above the windows' time had lowered the throughput, and then the windows. Simulated: 5 to 21 MB/s. The last of 40 machines, with two of three cores stolen: 40.7 to 17.5 s |

These are single runs. On a noisy path a second copy fills the link, and a write may wait for about five delay budgets.

## Figures

Simulated, as means of four seeds:

| Case | Share of the link | Write p99 ratio: steady; over 13 s with the search |
| --- | --- | --- |
| Capped links: steady, bursts, pauses, shared by three nodes | 82 to 84% | 1.00 to 1.02; 1.04 to 1.15 |
| With values of 64 KiB | 79% | 1.27; 1.48 |
| A lone source of 330 MB/s, in the first 0.5 s and then: quiet | 70%, 92% | 1.01 |
| A round trip of 1.6 ms and pauses; the same without token buckets | 73%, 89%; 65%, 76% | 0.95; 1.02 |
| Hops of 10 ms on average | 66%, 99% | 1.61 |

Of 2,000 patterns of noise, three missed the limits of `TestNoLatencyOfAnotherCauseCollapsesTheRateOfASecondCopy`, by at most 5%. e2314da2 missed none of 10,000.
A tolerance that grows faster left one, and raised the ratio with large values to 2.5.

On an idle machine of 32 cores, `bench/rebuild-storm.sh steady` ran alternately with e2314da2. The new program ran beside another benchmark, on other cores.

| Runs 1; 2; 3 | e2314da2 | 01c12946 |
| --- | --- | --- |
| Share of the spare link | 61%; 71%; 70% | 54%; 72%; 69% |
| Write p99 while rebuilding, ms | 8.1; 9.3; 25.1 | 9.0; 7.9; 10.1 |
| Over that of the paused phase | 1.64; 1.26; 3.58 | 0.95; 0.97; 1.31 |

**Three nodes on one disk are slower than before**, and miss 167 MB/s. e2314da2 copied 130 MB/s at four times the p99. Single runs of `bench/rebuild.sh`:

| Setting | MB/s into a node | Write p99, ms; without the rebuild |
| --- | --- | --- |
| Default, the first 9 s | 75 | 6.8; 5.6 |
| Default, 48 s, beside the other benchmark | 46 | 8.4; not measured |
| `--latency-factor 1.25`, beside it | Did not finish in the run's 125 s | |
| A fixed 167 MB/s, beside it | 139 | 96; 25. Its scrub had 18 |
| No holds, the first 9 s | 75, with a limit of up to 400 | 38; 5.9 |

In the first row the congestion control held 82 MB/s while the latency limit was near 200. A shared disk delays requests by more than the tolerated 0.6 ms
at any rate, and a node that shares its host never raises that tolerance. Without holds, the writes stalled after 8 s. Untried: leaving the disk's
time out of the transit for copies that the latency loop governs. The deadline's floor applies either way.

## Work on the disk

| Work | Change |
| --- | --- |
| The log's verification | Steps of 512 KiB. A reclamation may run between them, so the side file is read last, and at once if it is replaced meanwhile |
| Garbage estimates | At most one large partition in 8 s. All 120 primaries of a full node had estimated together, with a third of its CPU time |
| The deletion of a former copy | At least 256 MiB/s, instead of all files at once |

Their effect on the write p99 was not measured. Flushes, unpaced checkpoints, repairs and the archive's uploads still wait for nothing, and a second copy's source
still serves third copies with what its priority leaves: a fifth of the link, where processors are the limit.
