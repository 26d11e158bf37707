# The outage on 400 nodes, with remote marks and TLS

**Problem.** `bench/outage.py PROGRAM default --tls` should take 1.5 s to writable and 4 s to three copies. 56ceeca took 2.74 and 7.8 s, and
3909a85b 2.98 and 8.4 s. **Both goals are still missed, and the result is no faster than 56ceeca.**

## Roofline

The CPU times are extrapolated from one profile of 200 nodes on a busy machine. The totals are measured on 400.

| Until writable | CPU-seconds | On 32 cores |
| --- | --- | --- |
| Starts of 250 processes, of which the log's replay is half | 4 | 0.13 s |
| TLS handshakes and dials | 6 | 0.2 s |
| Everything, with the live load and the drill | 55 to 76 | 1.7 to 2.4 s |

So starts and handshakes permit 1.5 s, but the total does not. The load alone keeps 21 cores busy. Its profile is flat: sockets, syncs, ticks and the scheduler.

The disk is the tighter limit. It completes about 17,000 writes a second here, and a group commit needs three or four. Marks keep every node's log
busy, so each of the 400 gets about 14 commits a second, of 70 ms (modelled). A write is [3.75 commits in series](write-latency.md), which explains its 290 ms.
The last partition needs an identity file, three Raft entries with their confirmations, an assembly and a write: a dozen or more syncs in that queue, or
at least 0.85 s (modelled) after the last replay at 0.6 s. A third copy needs two more Raft entries and the learner's commits, behind the drill's write to every partition.

## Variants

bbaa10c5 (reverted) has the direct writes; the other variants were environment variables for the constants below. Each row is one drill on an idle machine of 32 cores, from which the host withheld about one CPU-second.

| `sync_rate` | Routes wait for the maintenance | `maintenanceDelay`, s | Shorter count of peers | Writable, s | Three copies, s | Write p50 before; during the outage, ms |
| --- | --- | --- | --- | --- | --- | --- |
| No limit | No | 1.5 | No | 2.51 | 7.76 | 268; 63 |
| No limit | Yes | 1.5 | Yes | 2.57 | 7.77 | 291; 72 |
| 20 | No | 1.5 | Yes | 2.26 | 7.22 | 293; 84 |
| 20 | Yes | 1.5 | Yes | 2.38 | 7.83 | 299; 88 |
| 30 | Yes | 3 | Yes | 2.41 | 6.80 | 266; 58 |
| **20** | **Yes** | **3** | **Yes** | 2.24 | 6.05 | 274; 86 |

Six earlier drills lost 5 to 10 CPU-seconds each. They took 2.65 and 8.8 s unchanged; 2.65, 2.40 and 2.98 s with a rate of 30 (8.3, 7.9 and 10.0 s); 2.50 s with 20 (8.1 s); and 2.13 s with 14 (7.5 s).
Single runs vary about as much as these gains, so they are indications.

- **A sync budget for local clusters above 64 nodes**, 8,000 a second: about 0.25 s to writable. It is a setting of the launcher, and gains nothing on separate machines.
  It adds 20 to 30 ms to a write when the disk is not saturated.
- **Maintenance waits 3 to 6 s** after a mass recovery, instead of 1.5 to 3: about 1 s to three copies. The spare segments of 250 nodes had been written during the third copies.
- **An unused node subscribes to routes with its maintenance.** 250 tables of 48,000 routes had filled the cores for a second, while the disk's rate fell to a third. With the
  former delay that only moved the peak, and gained nothing. The longer delay was not timed without it. The cost: a node without a command so far
  [has no routes](bugs/row-135-node-without-routes.md) if the metadata service fails within those 6 s.
- **The status stops counting a node's peers** once it has enough for its mark holders. That walk over all records was a sixth of the members' event loops in the profile. It shows no gain in time.
- **Direct log writes under the fault layer**, as a deployment has them: 2.81 and 9.3 s against 3.20 and 10.9 s, in one pair on a disturbed host, and 15 s to writable
  on an overloaded one with 200 nodes. That is too little evidence to change the layer under every fault test.

**Wrong guess.** The write p50 had risen from 177 to 307 ms when the launcher lost its budget of 12,000 syncs a second. Restoring that changed nothing, since the disk
gives each node fewer than 30. The cause of that rise is still unknown.

## Result

Alternately, with the withheld CPU-seconds in parentheses. Every drill passed its history check. 2cca84e3 was measured before its last rebase.

| | 56ceeca | 2cca84e3 |
| --- | --- | --- |
| Writable, s | 3.36 (94), 2.72 (89), 2.26 (3) | 3.20 (166, with a second drill), 2.56 (3), 2.41 (3) |
| Three copies, s | 9.08, 7.80, 6.51 | 10.93, 7.10, 6.86 |
| Write p50 before the outage, ms | 228, 283, 159 | 414, 309, 297 |

The medians are lower, but the host disturbed two runs of 56ceeca and one of the other. In the one undisturbed pair, 56ceeca was 6% faster, and its writes took half as long.

## A profile of the whole machine

5ca4d110 ran once on 32 idle cores under `perf`: writable after 2.96 s, and three copies after 8.87 s. The disk's figures are from samples of 200 ms.

| Stage | Median end; last end, ms | Busy cores | Disk writes/s | Limit |
| --- | --- | --- | --- | --- |
| Process start | 237; 538 | 32 | 22,000 | Cores |
| Log replay | 390; 570 | 32 | 23,000 | Cores |
| Registration | 650; 1,104 | 21 | 20,000 | The identity file, a Raft entry and its confirmation, in the disk's queue |
| Fence and decision | 1,048; 1,673 | 18 to 26 | 22,000 | The last registrations, and the leader's loop |
| Opening | 1,475; 2,829 | 26 to 30 | 21,000 | A Raft entry and its confirmation. The 56 assemblies end last |
| First write | 2,127; 2,962 | 20 to 30 | 6,000 to 19,000 | Handshakes, and then the commits of a write |
| Third copies | About 6,100; 8,870 | 22 | 15,000 | Two Raft entries and the learner's commits, at about 85 ms each |

Until writable the machine used 73 CPU-seconds, which is 2.3 s of 32 cores: the nodes' loops 17, the Go scheduler and its monitor thread 9, dials and handshakes 8, starts 7 (replay 2.6), log commits 6,
collections 2.5, and routes in nodes 2. Without any start or handshake it would be 1.8 s, so **1.5 s needs a cheaper live load, and not only a cheaper restart**.

- **The write p50 is the disk's queue times the commits in series.** 15,000 requests a second give each of 400 logs a commit of three requests every 80 ms. With marks, 3.75 of those are 300 ms. 56ceeca had no marks by default, and two
  syncs in a commit. That is a model which fits, and no experiment.
- **The last third copies are the busiest partitions.** On 40 nodes with `sync_rate: 12`, 11 of the last 17 had over 200 writes, against a mean of about 20. A learner's window needs five round trips to grow from 8 to 256 KiB, and each takes a write's 300 ms.
  Faster growth was not built: it would bring back the [queue on a returning node's link](dark-site.md#bottlenecks), for a gain that only a saturated disk shows.
- **The [leader's work for each node](leader-load-of-many-nodes.md) was cut.** The timed build also skipped the nodes' periodic file check in a mass recovery. That is 2% of the CPU time, too little for a later detection of lost files, and was not kept. Two alternating pairs, with the withheld CPU-seconds: 5ca4d110 took 3.30 and 11.75 s (35), and
  3.22 and 10.88 s (11). With the changes it took 3.42 and 10.55 s (46), and 2.80 and 8.65 s (4). So three copies may be a tenth or more sooner, and no gain to writable is shown. All four also polled `status`.
- **Not built.** One connection for both directions of a pair of nodes would halve the handshakes, about 4 CPU-seconds. Stored session tickets would save as much, but put secrets on the disk.

**What remains.** The number of disk requests for each commit, and of commits for each write, with 400 logs on one disk. The 30 to 50 partitions that need an assembly open 0.8 s after the median.
