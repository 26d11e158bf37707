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
| Growth of 7%, the probe's p99 kept out of the queue rule, a learner's entries limited to one request in flight (shipped, three runs) | 39.2, 30.2, 32.6 | 1.8, 3.5, 6.1 | The absolute p99 is 25 to 27 ms in all three; the ratio follows the baseline's noise |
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
copying, clearing and returning the 512 KiB buffer that it allocates for each reply. Pooling those is untried.
