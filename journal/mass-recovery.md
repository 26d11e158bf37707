# Mass recovery

The first whole version (commit 9eb5feb) needed about 10 s for 400 local nodes, against a floor of 0.5 s.
`bench/outage.yaml`, alternately on 32 idle cores:

| Version | Time to writable, s |
| --- | --- |
| 9eb5feb | 11.56, 8.48, 10.47 |
| 402f270 | 3.31, 3.45, 2.87 (floor 0.45-0.57) |
| c9cade7, measured separately | 3.47, 3.44, 2.18 |

Stage medians at 402f270 were: fence 455-876 ms, seal 85-216, assemble 375-511, open 205-236, routing and retry
227-286. The gain came from one commit, 76b8812, whose parts were not measured separately:

- at most two Raft proposals in flight, and no decode on the leader;
- per-node lists of changed records;
- third copies deferred during a mass recovery;
- paced group commits (`sync_rate`);
- lower CPU priority for local nodes above 64: with scheduler autogroups the leader got one share among 400.

A later profile showed polled `status` scans taking about 40% of the leader's loop. c9cade7 counts
incrementally, and by then completion waited for two more syncs for correctness. The net change is within the range.

Small clusters never had the problem: at 9eb5feb, `drill power-event` with 40 nodes took 0.833, 0.795 and
0.789 s, of which 0.6 s is the gaps between waves, with a per-partition p99 of 0.213, 0.185 and 0.181 s.

Growth was still worse than linear on one machine: 0.2 s at 40 nodes, 3.4 s at 400, and 23 and 31 s at 1,000.

## The drill failed at 1,000 nodes

`drill bench/outage.yaml --nodes 1000 --partitions 120000`, seed 3853858632, on 5ea5c57. Every partition was healthy at
31.2 s. Then `wait: healthy` wrote to all 120,000 partitions, and 96,693 acknowledged nothing in 2 min. The first
guess was that the clients' retries kept the nodes past their peak. That collapse exists (`overload.md`), but
whole-machine profiles showed four other causes here:

1. **Probes.** A primary probed each backup that had not advanced for 300 ms, and each probe forced an answer. With
   syncs that slow, 23 cores went to messages for 10 s. A backup that commits wait for is now probed after a third of
   the stall timeout, and a writer yields once before its first write, so ready events share it.
2. **Handoffs.** From 30 s after the recovery the leader returned primaries to their preferred nodes: about 2,500 a
   second, whatever each took. With the leader's queue seconds long, 1,378 partitions were down when the step timed out.
   They now run in batches of two for each node, each followed by a pause as long as itself.
3. **The leader's queue.** Fence and assemble took 4.8 s each while the leader was a third busy. Two Raft entries of
   4,096 plans were in flight, and a commit took over 100 ms on the saturated disk, so one pass over the partitions
   took 5 s. A full entry now waits for no earlier one, up to 16. At 400 nodes this moved the wait from fence (251 and
   306 ms before, 124 and 169 after) to seal (53 and 61, then 263 and 200), and gained nothing.
4. **Snapshots.** A fixed 32 MiB log made three members write the whole state every 3 s. The limit is now four
   times the snapshot's size.

Together, and with a deferral of third copies that grows with the cluster, they took 1,000 nodes from 16.7 s and a
failure to 8.1 and 8.2 s and a pass. They were not timed one by one.

## Separating CPU, disk and leader

400 nodes on 24 cores that other work disturbed, one run each, before any of these changes:

| Time to writable, s | On disk | On tmpfs |
| --- | --- | --- |
| 10,000 operations/s | 3.80 | 2.07 |
| 100 operations/s | 2.82 | 2.06 |

So the disk cost up to 1.7 s, and the load mattered only through the disk. On tmpfs, half of the cores were idle and
the leader's loop was three quarters busy, a quarter of that in encoding records for nodes. Each change, in order:

| Change | Two runs, s |
| --- | --- |
| Syncs in pairs (`sync-pacing.md`) | 2.87, 2.74 |
| One thread for each crowded local node | 2.30, 2.79 |
| Instead, a timer slack of 1 ms: the runtime's monitor thread was 16% of the nodes' CPU time | 1.66, 2.55 |
| Both | 2.05, 2.13 |
| The leader's messages are encoded off its loop | 1.88, 1.96 |

Half of the recovery's records only appointed an assembler. Leaving out the third one, and the learner at the
opening, took the p99 in waves (tmpfs, TLS, alternately) from 1.52, 1.24, 1.35 and 1.33 s to 1.41, 1.00, 1.35 and 1.12 s.

Lowering the machine's sync budget from 12,000 a second to 8,000 (2.86, 2.39 s against 1.86, 1.70) or 6,000 (in
waves 2.70, 2.91, 4.09 against 3.16, 2.49, 3.28) did not help. What remains is the Raft commit: its log grows, so each
sync also commits the file system's journal, and waits 100 to 400 ms behind 400 nodes' syncs.

**A preallocated Raft log** (`preallocated-raft-log`: 128 MiB of zeros in each new log file; its tag was not kept, so the code is
not in the history), five runs each, alternately,
with TLS:

| | Growing log, 42c73ce | Preallocated |
| --- | --- | --- |
| In waves: p99, s | 1.81 (1.38-2.06) | 1.25 (1.02-1.80) |
| In waves: p50 of the seal, ms | 191 (96-226) | 78 (46-135) |
| `outage.yaml`: time to writable, s | 2.32 (2.06-2.87) | 2.30 (1.93-3.03) |

So the journal is a third of the p99 in waves, and nothing of the headline. Not adopted: the target is still missed, the gain
comes from sharing one file system with 400 nodes, which no deployment does, and the tag's version is unsafe. The end of the
file is what tells a torn header from a lost frame, so the reserve would need self-checking filler sectors and a new format.

All of it, alternately on 32 idle cores, with TLS: 4bb1eab took 2.86, 3.77 and 3.12 s, and e12191d 2.22, 1.96 and 1.88 s.
In waves without TLS the p99 went from 1.42, 2.24 and 1.54 s to 1.34, 2.17 and 0.89 s, which is within the range. The
seed that had failed at 1,000 nodes passes with the scenario unchanged.

## The cost of cluster version 2

`bench/outage.yaml`, time to writable in seconds, alternately with 96aa0f9 on an idle 32-core machine. Single runs vary by
more than any of the changes, so no row shows a gain by itself.

| Change | Runs | 96aa0f9 | Candidate |
| --- | --- | --- | --- |
| None (3fde7f2) | 3 | 1.95 (1.69-2.66) | 2.16 (2.04-2.28) |
| None (24da96b), on a disturbed host | 6 | 2.31 (1.99-13.67) | 2.45 (2.02-6.57) |
| Idle replicas check for damage once a second; first log segments of 1 MiB (631a093) | 5 | 1.92 (1.62-2.17) | 2.19 (1.70-2.54) |
| Segments as before; no Raft snapshot while the log is busy (73c3175) | 5 | 2.06 (1.97-2.22) | 2.20 (1.87-2.33) |
| The same code on this path (9f264e2) | 9 | 1.96 (1.68-3.10) | 2.06 (1.74-2.68) |

Profiles put the nodes' CPU time at 154 s against 131 s. The log's catalog took 5.2 s of it, and the ticks 9.1 s against 4.3 s.
Larger segments were meant to spread the catalog's syncs, but every start reads the spares, and they were reverted. The
members' bounded state had lowered the snapshot threshold from four times the state to once, which a mass recovery reaches.
The whole drill still takes 9% more CPU time, and three copies return 0.5 s later.

## Cluster version 3: the halving was missed

`bench/outage.yaml` with a lease of 1.5 s, after `direct-opening.md`. Remote marks, admission of copies and the commit cycle arrived
between that measurement and the first row. Rows are single runs unless they list several, on machines whose disks gave between
20,000 and 55,000 writes a second, so only the last row is a fair comparison.

| Version | Writable, s | Three copies, s |
| --- | --- | --- |
| Third copies wait for the last partition; planning overlaps Raft commits; one group commit for an assembly | 2.83 | 10.6 |
| f9f7547, with the cuts below and direct log writes under the fault layer | 2.22, 1.87 | 7.7, 6.0 |
| The same with `mark_holders: 0` | 2.26 | 6.5 |
| A: f9f7547, and a returning node is fenced without a planning | 2.14 | 6.9 |
| B: A, but third copies start once fewer than 256 partitions advance | 2.63 | 5.7 |
| C: B with buffered log writes | 2.89 | 7.0 |
| A with buffered log writes, which ships | 2.12, 1.83, 1.74 | 6.9, 9.3, 9.2 |
| 877d2b1, alternately with that | 2.27, 2.66, 2.32 | 4.3, 3.9, 3.9 |

CPU time until writable, from whole-machine profiles before and after f9f7547:

| Change | Before | After |
| --- | --- | --- |
| The list of nodes in the cluster file is parsed without the YAML library | 2.2 s | 0.5 s |
| A burst of quarantine items waits for 2 s after a start | 3.4 s | Under 0.3 s |
| A node's report of its copies is compared by difference, on the leader's loop | 280 ms | 70 ms |
| The whole loop, also with no decision without evidence and with routes checked while cached | 1.57 s | 0.97 s |

Grouping timers by deadline removed 30 ms of heap operations. Prefetching the partitions' records and fencing without a planning
showed no gain in the loop's total, in one profile on a disturbed host.

**Direct writes under the fault layer** (f9f7547, reverted) halved the CPU time of the log's syncs, because they bypass the block
layer's write throttle. But the 250 logs were then read from the one disk, and the median replay took 170 to 280 ms against 70.
The median partition was writable after 1.43 s in B and 1.17 s in C.

**Three copies** take more than twice as long as at 877d2b1, and the cause was not isolated. They took 2.6 to 2.8 s with direct
openings alone. Neither the marks nor the longer deferral explains it alone. In one run, 21,800 partitions stayed degraded for 1.6 s
while the drill wrote to all 48,000, and the last 3,300 took 2 s more. Exempting copies under 64 KiB from admission, which the three
runs of the shipped row included, did not help and was dropped.

Without that exemption, 68104da took 1.99 and 7.3 s, and 2.07 and 8.0 s with `mark_holders: 0`. When the last partition became
writable, 28,000 and 32,000 were degraded, against 13,000 during the outage. So about half of the recovered partitions open before
their third copy has answered, and each then costs two more records, behind the drill's writes to every partition.

`direct-opening.md` has the causes and the fix.

**Left to try.** A Raft log that is preallocated and written directly, so that commits pass the throttle. No sync for a copy of a
record or a revision alone. Planning on several threads.
