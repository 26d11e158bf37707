# Pacing the rebuild

**Problem.** Unthrottled, `rebuild-storm` finishes in 13 s and raises the median write from 3 ms to 114 ms. The scaled
40 MB/s takes 292 s against a deadline of 60 s.

**Shape.** The leader assigns every due copy at once, by bytes, and the queues are on the nodes: the target orders its
pulls, and the source orders the requests. A new leader therefore has no queue to lose, and a target whose first source
is busy pulls from another. The leader only computes floors. The controller runs on each node, because a queue has to
be answered within a few hundred milliseconds.

**Versions.** Single runs unless noted, on a machine whose load average moved between 15 and 1,100, so only large
differences mean anything.

| Version | Seconds | p99 ratio | What the trace showed |
| --- | --- | --- | --- |
| Median of the node's own writes against a frozen baseline (on disk, 4,000 operations/s) | 53.9 | 1.22 | Ran at the floor for most of the time |
| Lower quartile, and a ceiling that decays slowly (tmpfs from here on) | 54.0 | 3.09 | A restarted node is nobody's primary. It had no samples and doubled to 76 MB/s on a 12.5 MB/s link. Its peers fell to the floor and stayed there, even at low rates: their lower quartile had risen from 0.5 to 2 ms, probably with the live load |
| Primaries share samples with backups; a probe measures latency without the node's rebuild; 8,000 operations/s | 20.3 | 4.61 | Growth of 15% per interval overshot by 30%. Neighbours copy during a probe, so its p99 of 33 ms widened the allowed queue fivefold |
| Growth of 7%, the probe's p99 kept out of the queue rule, a learner's entries limited to one request in flight (three runs) | 39.2, 30.2, 32.6 | 1.8, 3.5, 6.1 | The absolute p99 is 25 to 27 ms in all three; the ratio follows the baseline's noise |
| Growth of 4%, one interval at half rate after a backoff, the tail ignored after a queue | 30.6 | 4.1 | p99 22 ms. Three runs at once took 34 to 45 s with 20 to 25 ms. Within the noise, so not kept |

**What failed.** The p99 goal of 1.25. A controller that learns the capacity from latency has to exceed it, and one
overshoot of 2 s is 6% of a 30 s rebuild. Even the fixed rate, at 3% of the link, measures 2.3, so part of the ratio is
not the copying: the rebuild phase has 40% more writes, on more replicas, and handoffs. The next thing to try is a
sender that reads its socket's queue and sends no block while live bytes wait, which needs no overshoot.

**Two faults that scripted tests found.** The second copy was first chosen as the first assembler in the record, and a
source then split its budget evenly between the two new copies; now the leader marks a live one. With idle windows every
tie between holders went to the primary, so new copies never became sources; now equal holders take turns.

**The transfer path** reached 0.5 to 0.6 GB/s through the fault layer on tmpfs, 0.8 to 1.0 without it, and 1.0 to 1.1
on disk. On tmpfs the target spends 76% of its CPU in file writes. The source spends 35% in system calls, and 32% in
copying, clearing and returning the 512 KiB buffer that it allocates for each reply. `block-transfer.md` continues.

## Second design (7ae9be4 to e420841)

**Diagnosis.** The drill was left unchanged. From here on the runs are on an otherwise idle 32-core VM, without TLS,
unless noted. A fixed 5 MB/s gave a ratio of 1.15 with 40% of the spare bandwidth, so the guess above was wrong: the added
writes cost only about 1.1, and the comparison is fair. A fixed 10 MB/s, which is below the spare bandwidth, gave 14.7. So
no controller could have met the goal on that transfer path. A trace of message sizes showed no large message, but a
target receiving 8.9 MB in a second at a rate of 8 MB/s. Requests were charged when sent and then waited for different
times at their holders, so the replies arrived in bursts.

**Pacing, at fixed rates.** One run each. The floor was an eighth of the rate, so that entries displaced blocks.

| Change | MB/s | Seconds | Spare bandwidth | Ratio |
| --- | --- | --- | --- | --- |
| Before | 10 | 11.9 | 83% | 14.7 |
| Replies charged on arrival, 3 ms in flight, 8 KiB requests | 9.5 | 16.6 | 69% | 1.12 |
| The same, on a busy host | 10.7 | 15.6 | 77% | 1.51 |
| 2 ms in flight, 16 KiB | 10.7 | 15.7 | 75% | 1.13 |
| 2 ms, 8 KiB | 11.3 | 13.1 | 86% | 1.18 |
| 2 ms, 16 KiB, requests spread over holders, pooled buffers | 11.3 | 14.7 | 78% | 1.16 |
| 4 ms, 8 KiB, the holder with the lowest delay preferred | 11.2 | 13.2 | 81% | 1.23 |
| The same with 16 KiB (kept) | 11.2 | 11.7 | 87% | 1.08 |

**The signal.** Pacing by the transfer's own round trip was considered and not built: a request grows with the rate, so on
a real link its transmission time would look like a queue. The live latency stayed, with a decision after every 16 writes.
An overshoot then delays a fixed number of writes, and the throughput during it measures the capacity.

| Version | Seconds | Spare bandwidth | Ratio | What the trace showed |
| --- | --- | --- | --- | --- |
| Gain 6/s, divided by 100 for each queue; the tail costs 5%/s | 17.9, 20.5 | 62%, 57% | 1.49, 1.64 | The capacity was found within 2 s, but the tail rule gave it away, and held three nodes at the floor for p99s from the first seconds. Busy host |
| Gain 4/s, the tail ignored for 3 s, an unused rate shrinks, 8 KiB | 12.1, 12.2 | 83%, 87% | 1.41, 1.35 | Each node met its capacity every 2 to 4 s |
| The gain doubles in 2 s instead of 0.5 s, with a ceiling; 16 KiB | 22.0, 21.2, 13.2 | 54%, 67%, 86% | 1.21, 1.22, 0.97 | The quartile's drift with the load counted as queues. On a busy host the nodes shrank each other's rates |
| The quartile compared with the last second's; no shrinking | 15.4, 14.1, 13.7 | 80%, 79%, 82% | 1.38, 1.38, 1.21 | One source sent up to 145 MB against a mean of 110: a holder that lacked the file at the first probe was not asked again |
| Incomplete holders probed again; gain 2.5/s | 13.1, 13.1, 13.8, 12.6, 13.3 | 81%, 80%, 81%, 84%, 79% | 1.39, 1.38, 1.26, 1.23, 1.38 | Spikes of 20 to 40 ms, with no delay on any link, but a stalled log sync |
| The descriptor table grown at the start | 15.7, 12.3, 12.4 | 75%, 81%, 83% | 1.21, 1.32, 1.23 | No stalled sync. The first overshoot is the rest |
| Start at 4 MiB/s with the first request, gain 1.5/s, jitter widens the threshold | 12.3, 12.1, 14.1 | 82%, 89%, 78% | 1.22, 1.27, 1.12 | In the third, three nodes backed off at 10 to 11 MB/s, and recovered slowly |
| The same without tracing (shipped) | 12.4, 12.4, 13.1 | 89%, 82%, 79% | 1.23, 1.19, 1.28 | With TLS: 76%, 57%, 82% and 1.19, 1.17, 1.10 |

**The stalled sync.** The first guesses were garbage collection, large entry batches and the log's reclamation. The spikes
came at the start and a few times later, as nodes opened more files. Linux waits for an RCU grace period whenever it doubles
a threaded process's descriptor table, and the log opens its next segment inside a sync. That cause was inferred and not
traced in the kernel; the stalls ended with the change.

**What still fails.** Both goals are met in half of the runs. A slow regrowth keeps the p99, and makes one false queue
expensive; a fast one does the reverse. Untried: the leader shares the capacity that other nodes found, or remembers the last
rebuild's, which would avoid the first overshoot too. The `fixed` runs at 8,000 operations/s moved 1.26 to 1.28 times the
missing bytes, with a ratio of 4.5 to 5.0. The likely cause is five minutes of new writes and their unpaced checkpoints, but
it was not traced.

**Compaction** now counts against the budget and never waits for it, since a delayed merge would end in refused writes. The
count is the merged keys and values, so it omits replaced records. The drill is too short to measure its effect.

**The model** needed no constant fitted to the drill: with the new controller, steps of 20 ms and the requests' overhead it
gives 12.7 s. Dropping the priorities when unthrottled moved the time to two copies from 3.7 to 10.5 s (measured: 9.7 to
12.4), and the total only from 10.5 to 10.6 s (measured: 11.6 to 13.2).

`rebuild-priority.md` has the design that replaced this one.
