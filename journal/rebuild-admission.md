# Admission of new copies

**Problem.** On 40 machines, 877d2b1 refused 7.42 million writes to partitions with a live copy in a four-minute outage of 25
nodes. Each partition waited a minute, then every copy started at once, in order of creation, and the rate fell from 8 to 2 MB/s
a node.

**Why the rate fell.** With no copying at all, the write p99 of that cluster is 25 ms while 2,520 partitions refuse writes, and
48 ms once they accept them again. The controller took the load that its own success added for harm, and fell towards the floor
of a one-hour deadline. The cure is in the controller. The order of the copies had no part in it.

**Design.** A partition queues one request at the leader. A pass admits three copies for each source, or one second of its
measured rate, in descending refused writes per byte (Smith's rule), and only then chooses the target. A request that is
withdrawn has cost no record and no byte. With the new controller, the 40-machine run refused 0.64 million writes (one run, d485de0).

## What each part gains

Real processes on one busy machine: 16 nodes, 320 partitions of 1 MB (sigma 1), 2,000 skewed operations/s, ten nodes and the
leader silent for 46 s, a fixed 1 MB/s a node. The counts are refused writes with a live copy, for seeds 1, 2 and 3.

| Variant | Refused |
| --- | --- |
| A delay of 1 min | All, about 44,000 (calculated) |
| A delay of 5 s; every copy at once, and each node serves small ones first | 17,100, 16,475, 12,312 |
| Admission, by size alone | 17,358, 16,459, 12,728 |
| Admission, by measured writes per byte (chosen) | 15,082, 14,415, 11,754 |

The delay is most of the gain. Admission alone gains nothing here. It makes the short delay affordable, since a return cancels
three copies a source instead of all. The measured demand gains 8% to 13%: hashing evens out much of the skew.

**Demand.** Routers refuse a write to a read-only partition by themselves, so no node saw one. Forwarding a sample was rejected
unbuilt, because a silent reader would turn `READONLY` into `UNKNOWN`. Routers now send counts. Replicas also count the writes
that they accepted, which covers older clients. The first version gave a partition without recent writes no weight. On a real
cluster, 45 partitions of 90 KB then waited 14 s behind three of 80 MB that had just been loaded. With an eighth of the node's mean
as a prior, they were writable within 3 s.

**Copies for each source** (modelled: 100 nodes, 1,500 partitions of 10 GB with one copy, 1.2 GB/s; the links allow 125 and 250 s).

| Copies | 1 | 2 | 3 (chosen) | 6 | 64 |
| --- | --- | --- | --- | --- | --- |
| Seconds to two copies | 156 | 134 | 134 | 142 | 146 |
| Seconds to three | 291 | 267 | 266 | 262 | 279 |

Letting an existing peer take one more running copy than other targets cost 5% of the time to two copies (modelled), so peers
are preferred only among equally busy targets.

## The delay against a careless rolling restart

Six nodes, 96 partitions of 1 MB, 1,000 operations/s, links of 12.5 MB/s. Two nodes are down at any time, which `drain` would not
allow. Three runs each.

| `replace_lone_after` | Overlap of 3 s: refused, MB moved | Overlap of 8 s: refused, MB moved |
| --- | --- | --- |
| 1 s | 1,381 to 1,620, 90 to 93 | 1,344 to 1,537, 107 |
| 5 s (chosen) | 2,324 to 2,563, 5 | 4,206 to 4,296, 105 |
| 1 min | 2,372 to 2,580, 5 | 6,011 to 6,119, 12 |

5 s lets a process restart for free, and not a reboot. The delay counts from the lone copy's own start too. Otherwise the first
wave of a return would copy what the next wave brings.

**Estimate.** Dividing each node's bytes by its budget swung tenfold. The estimate is now the larger of all bytes over the
cluster's measured rate, and the busiest node's bytes over the fastest node's rate. After the first fifth of `rebuild-storm`
it was 0.95 to 1.22, and 0.98 to 1.09, times the true duration. In the 40-machine run, which took 16 s and ramped up for five,
it was still 37% high at a quarter.

It also misses the 25% of `TestEstimateIsWithinAQuarterAfterTheFirstFifth` at 5 of 60 simulated seeds (27, 28, 31, 40, 57), by up to 32%.
Second copies have one source each, so some links idle: the cluster moved 307 to 337 KiB/s then, and up to 494 during the third copies.
The estimate applies the first rate to all bytes.

It now takes a node's capacity as its peak rate, at most its budget, and divides the bytes that only that node can move by it. Formulas were compared
on recorded simulated runs; the figures are the estimated over the true duration, and the seeds beyond 25%.

| Formula | Two of six nodes lost, 60 seeds | One node at a fifth of the rate, 15 seeds |
| --- | --- | --- |
| Before | 0.93-1.27; 2 | 0.46-1.24; 15 |
| Capacities, and sole sources | 0.93-1.18; 0 | 0.49-1.23; 15 |
| And sole targets (chosen) | 0.93-1.18; 0 | 0.72-1.51; 8 |

A node's present rate in place of its capacity gave up to 1.53 with equal nodes. A slow node reproduces an estimate that is far too low, as on 400 machines, but that
run was not repeated. The remaining misses are probably copies that end unpaced or on another node.

**Copies without admission.** Only partitions that were empty at their last seal skipped the queue. Now any empty copy does that lacks at most 16 KiB. A returning copy with
data never queues, however much it lacks: its node orders those by missing bytes and paces them.

**A returning decommissioned node** kept its tables for ever. Deleting them at once would rest on a verification that may be months old, so the leader lists them as former
copies again. They can then supply a lost block, too.
