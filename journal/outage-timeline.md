# A timeline of the outage

**Problem.** `bench/outage.yaml` was no faster than at 877d2b1, and the aim was half. The suspects were the shared disk and the leader's
loop. `bench/outage.py` now prints the stages, the CPU time by kind of process, and the machine's cores and disk writes in each 100 ms.
A build that was not kept added counters for plans, commits, syncs and messages. All runs have a lease of 1.5 s and a `replace_lone_after` of 1 min.

The hosts withheld between 0.5 and 2,500 CPU-seconds from a drill, and one program took between 1.8 and 118 s accordingly. So most
changes are judged by a count, and each time is given with the withheld seconds in parentheses.

## Before

c59347f, writable after 1.76 s (11). 877d2b1 took 1.87 s (9) in the run before it.

| Stage | Median end, ms | Last end, ms | Limit | Modelled roofline |
| --- | --- | --- | --- | --- |
| Exec and package initialisation | 159 | 255 | 31 of 32 cores | 110 ms |
| Log opening | 227 | 320 | The same | 65 ms |
| Registration | 368 | 551 | The disk | 20 ms |
| Fence and decision | 696 | 1,019 | The leader's loop | One round trip |
| Opening | 920 | 1,557 | The disk, and 33 assemblies | 210 ms |
| First write | 1,323 | 1,762 | Cores and disk in turns | 85 ms |

Until then the restarted nodes used 21.2 CPU-seconds, the surviving ones 11.8, the drill 4.0, the leader 1.8 and its followers 0.9.
That is 1.24 s of 32 cores, so no reordering alone can reach 0.94 s. The disk took 67,000 requests. On its ext4 without a journal, a sync
is three: data, inode and flush. The hosts gave 20,000 to 60,000 requests a second, and the survivors' live writes take 16,000.

## Changes

| Change | Evidence | Kept |
| --- | --- | --- |
| Answers share a plan; Raft entries are compressed off the loop | Peak disk writes fell from 48 to 32 MiB in 100 ms. 1.88 s (5): no gain | The compression |
| Nodes defer copies of records, the identity's update, spares and quarantine items (96a9ef5) | New segments in the first 1.6 s: 177 before, 17 after. Not timed on a quiet host | Yes |
| Plans on several threads (2072189) | Most plans in 100 ms: 16,000 before, 34,000 after. From the last registration to the median decision is still 200 ms | Yes. It replaced the prefetching, the fence without a plan, and the shared plan above |
| A pause of three times a pair's duration between group commits (e24d700) | The Raft commits with the most openings took 89 ms instead of 234. 1.60 s (75) against 1.74 s (35) | Yes |
| Four probes of overdue peers in a tick, and none in a mass recovery (2996993) | 1,100 probes and echoes instead of 6,300 during the first writes. 1.52 s (2) against 1.50 s (3): no gain | Yes, for overloads |
| Connections to returned peers before the first write | 15,000 more messages. 1.52 s (2) with, 1.48 s (1) without | No |
| Log segments of at least 512 KiB | 1.52 s (2) with, 1.47 s (0.5) without | No |
| No first acknowledgement from a new backup | Not timed by itself. It shifts every simulated schedule, and tests of table repair, approvals and the rebuild's estimate then failed, for causes that were not found | No |
| Changes are applied on several threads, and an opened partition's next plan waits (3674867) | Applying took 85 ms of the loop in a profile. Not timed by itself | Yes |
| Clients batch writes for 25 ms after a mass reopening (090bd0c) | From the opening to the first write, the median was 265 to 408 ms before and 212 to 279 ms after. That includes the row above | Yes |

The three rejected changes were switches in the build that was not kept, and the times to writable in this table all had the third.

**Wrong guesses.** Direct writes do not let a Raft commit pass the other syncs: among 400 syncing threads, a direct writer finished as
many as a buffered one (12 and 12, 18 and 17). An appending writer finished two thirds as many. And the disk was not the last limit.
With the pause, syncs take 2 to 5 ms until the first writes. Those take 60 to 120 ms while the disk does a third of its rate, probably
because the nodes wait for cores.

## Result

Alternately, on a host that withheld 1 to 10 CPU-seconds. 648073a also has cheaper commit cycles (`commit-cycle.md`).

| | 877d2b1 | 648073a | 648073a, defaults |
| --- | --- | --- | --- |
| Writable, s | 2.18, 1.97, 2.13 | 1.27, 1.17, 1.49 | 1.57, 1.46, 1.43 |
| Median partition, s | 1.70, 1.27, 1.31 | 0.92, 0.86, 1.06 | 1.23, 1.12, 1.12 |
| CPU time until writable, s | 50, 42, 46 | 31, 29, 35 | |
| Three copies, s | 4.38, 3.56, 3.75 | 3.79, 4.48, 4.42 | 4.42, 4.05, 4.19 |

The time to writable is 0.60 of 877d2b1's, so the half is missed. Three copies take 1.18 times as long, within overlapping ranges. The
drill's writes to all partitions and the 13,000 learners fill the cores for a second. Then the disk writes 250 MiB a second until the end,
probably the deferred spares. That phase was not traced, and neither was the cost of the defaults.

A second alternating series tested whether that maintenance delays the learners. The host withheld 3 to 16 CPU-seconds from each round, which included other benchmarks.

| | 877d2b1 | c1e10fd | c1e10fd, `maintenanceDelay` of 4 s instead of 1.5 |
| --- | --- | --- | --- |
| Writable, s | 2.16, 1.80, 2.79 | 1.49, 1.14, 1.45 | 1.37, 1.30, 1.54 |
| Median partition, s | 1.29, 1.24, 2.19 | 1.16, 1.02, 1.09 | 1.06, 1.01, 1.09 |
| Three copies, s | 2.41, 3.71, 4.39 | 3.62, 4.52, 4.12 | 3.99, 4.16, 3.93 |

The longer delay's gain of 0.13 s is within the range, so it was not kept. Both targets are missed again: the time to writable is 0.67 of
877d2b1's, and three copies take 1.11 times as long.

**What remains.** The starts fill the cores for 0.3 to 0.4 s, and the last node registers at 0.5 to 0.6 s. Half of the records are
applied by 0.7 s, and the last assembly opens at 1.0 to 1.3 s. The first writes then share the cores with the live load, which alone takes about half of them at 400 processes: a message costs
about 75 µs of cold caches and wake-ups. Package initialisation is about 5 ms of a start, and 1.3 ms of that belong to the S3 client.

**Not built.** The leader could write its Raft log while it replicates, which saves one of a commit's two syncs. A copy that lacks a
few entries could fetch them before the seal, which saves the last partitions one commit.

## Partitions that stay unwritable in an overload

A drill had once left 14 partitions unwritable for two minutes. Something like it reproduces with too few cores: with 40 nodes, 4,800
partitions and 1,500 operations a second on one shared core, two of four drills timed out with 592 and 2,814 partitions. On a host that
withheld half of its cores, 400 nodes took 118 s. There the histories showed no partition that waited for a lost event. Partitions were
sealed and opened again and again, up to epoch 12, while writes timed out after 2 s.

In a profile of such an overload, nodes spent more time on probes than on replication, since every follower was overdue and was probed at
every tick. With the bound, two of two drills on one core passed, in 13 and 19 s, and 877d2b1 in 21 s. That is too few to show a cure, and
400 nodes on a starved host still exceeded a 50 s limit twice. The drill now prints the last error of the first unwritable partition.
