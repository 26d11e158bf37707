# Figures of earlier releases

[Performance](../docs/performance.md) has the current figures. This first table stood there at 877d2b1.

| Target | Figure | Result |
| --- | --- | --- |
| Writable 10 times sooner than Ceph | 56 times; 42 with TLS | Met |
| 400 nodes writable in half of Ceph's time, 3.69 s | 2.35 s; 2.45 s with TLS | Met |
| In waves, p99 within 1 s of the second witness | 1.81 s | Missed by 0.81 s |
| Full log, cold start under 2 s | 0.82 s; 0.94 s with 9.5 times the tables | Met |
| `status` and `diagnose` under 1 s and 200 MB | 0.03 s and 0.86 s, at most 76 MB | Met |
| Stall under 600 ms; 1.2 s with the metadata leader | 466 ms; 912 ms | Met on one machine at 400,000 writes/s |
| 30,000 writes per CPU-second | With TLS, 41,682 at the peak and 26,800 at 450,000/s | Met at the peak; 11% short below it |
| 900,000 writes/s on one machine | With TLS, 588,000 on its disk and 898,000 on tmpfs | Missed by 35%, limited by the disk |
| 1,000 nodes recover | 6.3 to 11.3 s | Met |
| Idle node under 1% of a core and 50 MB | 0.35%, 30 MB | Met |

## Cluster version 2 against 96aa0f9

The two programs ran alternately on an otherwise idle 32-core machine, without TLS.

| Measure | Runs | 96aa0f9 | Cluster version 2 |
| --- | --- | --- | --- |
| [`bench/outage.yaml`](#mass-recovery): time to writable, s | 9 | 1.96 (1.68-3.10) | 2.06 (1.74-2.68) |
| Time to three copies, s | 9 | 3.40 (2.98-5.02) | 3.93 (3.38-4.43) |
| Writes of unknown outcome | 9 | 871 (584-1,262) | 250 (149-269) |
| 450,000 writes/s: writes per CPU-second | 5 | 27,489 (27,151-27,562) | 27,995 (27,789-28,042) |
| p50 / p99, ms | 5 | 14 / 84 | 19 / 76 |
| RESP, 240,000 writes/s: writes per CPU-second | 5 | 13,176 (13,107-13,225) | 13,070 (13,033-13,181) |
| p50 / p99, ms | 5 | 20 / 94 | 25 / 112 |

In `salvor drill power-event`, whose outage is shorter than the clients' timeout, no write ends as `UNKNOWN`.

## Separate machines

One run of each size, on three-core virtual machines with TLS and without the fault layer. Twenty-one of 40 racks lost
power, which dropped their unsynced writes, and restarted together with a cold page cache. A separate client wrote to
every partition each 20 ms. Traffic passed through user-space tunnels on the machines' own cores, so latency is far above
a real network's, and processors differed by up to a factor of two.

| | 40 nodes | 400 nodes |
| --- | --- | --- |
| Partitions; dead and read-only | 4,800; 780 and 1,710 | 48,000; 6,240 and 19,470 |
| Time to writable (p50, p99 of partitions) | 1.47 s (0.87, 1.35) | 3.07 s (1.59, 2.06) |
| Until healthy | 2.2 s | 3.6 s |
| Offered writes/s | 90,000 | 900,000, from 30 clients |
| Goodput/s before, during and after the outage | 90,000, 44,000, 90,000 | 900,000, 419,000, 900,000 |
| The median client's write p99 in those phases | 45, 25, 50 ms | 230, 50, 110 ms |
| Acknowledged writes in the checked histories; lost | 5.0 million; 0 | 62.9 million; 0 |

Goodput and latency are rounded from per-second samples. At 400 nodes `diagnose` took 0.17 s. There, 12,000 of the
21 million writes before the outage timed out, for an unknown reason, and none did after the recovery.

## Builds up to f80e835

Figures are the median (range) of three runs on a 32-core AMD EPYC virtual machine, unless another count is given.
Nodes are local processes that share one disk, over the fault layer except in the write path and the restore of a partition. Each section says whether
TLS was on. Rooflines are modelled from the machine's limits: 0.15 ms for one `fdatasync` and 25,000 a second in all,
2.5 GB/s of disk writes, 3 GB/s of reads, and 400,000 loopback round trips a second.

### Targets

Every figure of this section precedes most fixes of cluster version 3. Those on Ceph and on headroom were recorded at commit abf9836, before cluster version 2. The others were measured
on development builds up to f80e835.

| Target | Figure | Result |
| --- | --- | --- |
| [400 machines](#outages-on-separate-machines) writable within 2 s | 1.44 s | Met |
| [400 nodes on one machine](#mass-recovery) writable in half of 877d2b1's time, 1.08 s | 1.45 s | Missed |
| Three copies there sooner than 877d2b1's 3.71 s | 4.12 s | Missed |
| Stall under 600 ms; 1.2 s with the metadata leader | 532 ms; 1,081 ms | Met |
| [Conditional writes](#conditional-writes) at 70% of the plain rate | 69-103% in the memory table; 45-56% in tables | Met only by `IFEQ` in the memory table |
| [Cold start](#node-start) in 0.5 s | 0.50 s | Met, with no margin |
| A 10 GB partition [restored](#archive) at 70% of the slower of link and store | 82% of 10 Gbit/s; 10% of the store on loopback | Met up to 10 Gbit/s; missed on loopback |
| A rebuild raises the write p99 by at most a quarter | See [Rebuild](#the-rebuild-drill) | Missed |

### Against Ceph

`salvor drill bench/ceph-topology.yaml --protocol resp [--tls]`: 24 nodes, 8 racks, 2,880 partitions and 1,000
writes/s; five racks are killed and restarted. Ceph 16.2.15 (BlueStore, size 3, `min_size` 2, no
authentication) ran alternately with the same topology and fault.

| | Ceph | Salvor | Salvor with TLS |
| --- | --- | --- | --- |
| Time to writable | 7.39 s (7.33-8.00) | 0.133 s (0.124-0.146) | 0.178 s (0.149-0.181) |
| Until the OSDs are marked up | 6.03 s (6.01-6.07) | | |
| From then until writable | 1.36 s (1.32-1.93) | | |

Ceph stalled for 1.87 s after a SIGKILL and 23.0 s after a freeze, and wrote 8,320 to 17,449 objects of 256 B a second,
451 to 722 per OSD CPU-second.

### Mass recovery

`bench/outage.py ./salvor former` or `default` runs `bench/outage.yaml`: 400 nodes, 48,000 partitions and 10,000 operations/s, without
TLS. 250 nodes restart, and about 34,000 partitions become writable. The former settings are 877d2b1's: `lease: 1500ms` and
`replace_lone_after: 1m`. The [journal](outage-timeline.md#result) has each run, and those of 877d2b1.

| Settings | Time to writable, s | Three copies, s |
| --- | --- | --- |
| Former | 1.45 (1.14-1.49) | 4.12 (3.62-4.52) |
| Default | 1.46 (1.43-1.57) | 4.19 (4.05-4.42) |

Every drill passed its history check. The second row, the stages and the CPU time are from an earlier series (648073a), in which the former
settings were 0.19 s faster than the defaults.

| Stage, with the former settings | Passed by | p50, ms | Modelled roofline |
| --- | --- | --- | --- |
| Process start | 250 nodes | 237 (157-276) | 110 ms: 250 starts of 14 ms on 32 cores |
| Log replay | 250 nodes | 61 (60-120) | 65 ms: 8 ms of CPU time for each node |
| Registration | 250 nodes | 66 (61-167) | 20 ms: two syncs for each node |
| Fence | All partitions | 121 (111-132) | One round trip |
| Seal and assemble | About 40 partitions | 155 (153-161) for the assembly | One Raft commit and one group commit |
| Open | All partitions | 64 (52-74) | One Raft commit |
| Routing update and retry | All partitions | 212 (212-279) | 85 ms: one round trip for each partition |

The targets are missed: the time to writable is 0.67 of 877d2b1's instead of half, and three copies return no sooner. Until all
partitions are writable, the processes use 31 CPU-seconds, which is 0.96 s of the 32 cores. The partitions that need an assembly finish
last. Only then do the 13,000 that stayed writable get their third copies back, while the drill writes to every partition.

### Node start

`bench/startup.sh 1 --tls` starts three nodes of 360 replicas together from a cold page cache. Each has 511 MB of tables, 28,800
further empty table files, and a log of 327 MB. They are writable after 0.50 s (0.48-0.50), over three starts of one cluster. The
roofline is the three logs at 3 GB/s, 0.3 s.

### One node fails

`salvor drill bench/FAULT.yaml`: 12 nodes, over the fault layer and with a recorded history. The freezes ran with
`--rate 400000 --tls`, and the others with `--rate 30000` on a shared machine. The roofline is the lease of 400 ms from the last
heartbeat, plus an election of 400 ms if the metadata leader fails too. A backup whose connections are reset is dropped at once. A
local power cut resets them; a machine that falls silent behaves as in the freeze.

| Longest stall, ms | Primary on the node | Backup on the node | Other partitions |
| --- | --- | --- | --- |
| `freeze` | 421 (407-763) | 466 (438-584) | 109 (71-463) |
| `freeze-with-leader` | 893 (881-908) | 912 (879-925) | 90 (72-117) |
| `crash` | 369 (358-372) | 80 (78-84) | 85 (84-100) |
| `power-cut` | 377 (354-406) | 70 (66-80) | 78 (77-80) |

In the slowest `freeze` run the host withheld CPU from the machine. The freezes were measured without remote marks; with them,
other partitions also wait if the node held a member's mark. No live node was declared down in any run.

A [half-working node](../docs/design/architecture.md#failure-detection), one run each on tmpfs of a shared machine:

| `bench/FAULT.yaml` | Write p99 before, ms | From 10 s after the fault began |
| --- | --- | --- |
| `slow-disk` | 19 | 34 |
| `slow-link` | 19 | 27 |
| `pauses` | 21 | 37 |

A primary that is cut off from the other nodes is replaced in 1.0 s, or in 1.9 s if it hears no member either. A planned handoff
(`bench/handoff.yaml --nodes 3 --partitions 12 --rate 10000`) stalls its partition for 44 (36-52) ms over seven runs, and with three mark
holders for 43 (24-55) ms over eleven, also on tmpfs of a shared machine.

### Overload

The following overloads precede the present event loop.

Open-loop Go clients of four nodes, with `NODE_THREADS=2 bench/open-loop.sh ARGUMENTS`. The excess got `TRYAGAIN`, and nothing timed out:

| Values | Arguments | Writes/s near the capacity | At twice that rate |
| --- | --- | --- | --- |
| 100 B | `100 8 9 520000` | 515,000 (515,000-515,500) | 523,000 (459,000-524,000) |
| 1 MiB | `1048576 4 12 272` | 259 (247-268) | 257 (227-257) |

Overload of four nodes through RESP, with `NODE_THREADS=3 bench/overload.sh ARGUMENTS`:

| Load | Arguments | Runs | Writes/s | `TRYAGAIN` | `UNKNOWN` | Peak node memory |
| --- | --- | --- | --- | --- | --- | --- |
| 40 pipelines of 1,000 `SET`s of 100 B | `100 1000 7 40` | 1 | 523,589 | 0 | 0 | 0.9 GB |
| 400 of them | `100 1000 7 400` | 3 | 483,253 (482,353-506,652) | 2-3% | 0 | 1.2 GB |
| 8 pipelines of 4 `SET`s of 1 MiB | `1048576 4 6 8` | 1 | 140 | 0 | 0 | 1.0 GB |
| 400 of them | `1048576 4 6 400` | 1 | 126 | 81% | 0 | 1.7 GB |

### Conditional writes

`bench/conditions.sh` on three nodes of one 32-core virtual machine: uncontended writes of 256 B, 4,096 in flight, three runs. Each option is a
share of the same run's plain rate, as median (range). The target of 70% is missed for keys in tables, whose
[lookup](conditional-writes.md#rate) is the bottleneck.

| Keys | Arguments | Client | Plain writes/s | `IFEQ` | `GET` | `NX` |
| --- | --- | --- | --- | --- | --- | --- |
| In the memory table | `-keys 16384 -duration 1200ms` | Go | 239,000 | 79% (76-81) | 69% (55-77) | |
| | | RESP | 199,000 | 103% (75-115) | 69% (31-72) | |
| Mostly in tables | `-keys 524288 -duration 1500ms`, `UP="--set cache_size=1GiB"` | Go | 175,000 | 47% (42-49) | 45% (43-48) | 53% (47-58) |
| | | RESP | 205,000 | 56% (51-57) | 46% (40-48) | 51% (48-56) |

### Headroom and the operator tool

`bench/scale.sh NODES PARTITIONS --tls`, without load. Commands run with every partition dead. These figures are for a lease of
1.5 s; at 400 ms an idle node took about 1.45 times the CPU time (one run on a shared machine).

| | 400, 48,000 | 1,000, 120,000, one run |
| --- | --- | --- |
| Idle node | 0.34% of a core, 28 MB | 0.35%, 30 MB |
| Idle leader | 0.32 cores, 0.29 MB/s of I/O, 353 MB | 0.63 cores, 0.58 MB/s, 970 MB |
| Five racks in eight return, until healthy | 2.1 s (2.0-2.2) | 6.9 s |
| The leader meanwhile | 3.7 CPU-s, 211 MB of I/O, 770 MB | 12.9 CPU-s, 655 MB of I/O, 1,984 MB |
| `status` | 0.03 s, 24 MB | 0.04 s, 25 MB |
| `diagnose` | 0.86 s (0.77-0.99), 76 MB | 2.60 s, 157 MB |
| `diagnose --json` | 0.85 s (0.69-0.89), 23 MB | 1.65 s, 25 MB |

### Keys at risk

`bench/keys.sh` times `diagnose --keys` with 48,000 partitions and 8,500 loss reports, without TLS. `diagnose --csv` alone takes 0.18 s (0.17-0.19).

| Keys | Text, s | `--json`, s | `--csv`, s |
| --- | --- | --- | --- |
| 100,000 | 0.29 (0.27-0.30) | 0.41 (0.37-0.43) | 0.39 (0.39-0.40) |
| 1,000,000 | 1.25 (1.17-1.26) | 2.15 (2.04-2.27) | 1.86 (1.74-1.93) |

### Outages on separate machines

Three-core virtual machines with TLS and without the fault layer, as root. Traffic passed through user-space tunnels on the
machines' own cores, so latency is far above a real network's, and processors differed by up to a factor of two.

Over half of the racks and the metadata leader were cut off and lost power, which dropped their unsynced writes. They restarted
together with a cold page cache, while a separate client wrote to each unwritable partition every 10 ms. Each load generator ran
`salvor load --keys 5000000` with a history. The tables were preloaded with 16 KiB values.

| | 40 nodes, three sets of machines | 400 nodes, one run with three mark holders |
| --- | --- | --- |
| Tables over all copies | 60-64 GB | 1,073 GB |
| Load | 99,000 operations/s, a tenth of them reads | 900,000 writes/s |
| Outage | 25 nodes for 4 min | 210 nodes for 160 s |
| Partitions; dead and read-only | 4,800; 870 and 2,520 | 48,000; 6,538 and 19,382 |
| From the cut until none is read-only | Under 30 s, for 11 GB | 60 s, for 148 GB |
| Refused writes to partitions with a live copy | 562,000 (532,000-566,000) | 7,508,000 |
| Time to writable | 0.87 s (0.83-1.03) | 1.44 s |
| Acknowledged writes in the checked histories; lost | 66 million; 0 | 176 million; 0 |

At 400 nodes the tunnels delay the first packet between two machines by up to seconds, so the returning machines sent a datagram
to their peers before the nodes started. There, 99.8% of the partitions had three copies after 6 s. Without a metadata quorum and
with 210 nodes silent, `status` and `diagnose` took 1.8 to 1.9 s.

With the deciding metadata member 20 ms away, 40 empty nodes were writable 0.90 s after an outage of 20 s (one run).

| A healthy cluster of 40 at 2,475 operations/s a node; at least four runs on one set of machines, without `CAP_SYS_NICE` | Figure |
| --- | --- |
| Operations per node CPU-second | 8,900 (8,740-9,300), which is 0.28 cores |
| Write p50; p99, as medians of the per-second values | 37 ms; 68 ms (59-70) |

| One fault among 40 nodes, with three mark holders; one run each | Slowest write |
| --- | --- |
| Crash; freeze; silence | 423; 454; 532 ms |
| Silence of a node and the metadata leader | 1,081 ms |
| A disk limited to 20 operations/s | 4.8 s. The node was named after 5 s, and the p99 was normal after 8 s |

No write failed in those. In ten minutes of 1% packet loss, with three minutes at over 600,000 operations/s, two rebuilds and
two elections, no live node was declared down. One that shared a machine with the load generators was impaired for 6 s. At 400
nodes, two live nodes were declared down briefly before the outage, and 16 were impaired at some time. Both runs precede the detector's
rule for a shortage of CPU. With it, 65 s of overload of 40 machines gave no verdict.

### Archive

The store is MinIO on loopback and tmpfs, without TLS. `bench/archive.sh` offers 2,250 writes of 256 B a second to each node. The nodes
report their own lag, requests and bytes.

| Target | Figure | Arguments |
| --- | --- | --- |
| Lag of 2 s at p99 | 1.01 s (1.00-1.03), nine runs | `4 480 7 on` |
| Write p99 at most 10% higher | 5.21 ms (4.96-5.57) against 5.44 (4.96-5.92), nine runs each. They upload batches, and no segment or table | `4 480 7 off on on off off on` |
| 5 requests a second a node | 2.1 over 1,000 s, before the first checkpoint is due (one run) | `KEYS=300000`, `3 360 1000 on -- --skew 0` |
| 6 uploaded bytes per written byte | 2.5, at 3.0 requests a second, with checkpoints and garbage collection (one run). The policy's bound is about 5 | `KEYS=1000000`, `3 12 300 2m -- --skew 0` |

| `bench/restore.sh SIZE 12` | 105 MB | 1,126 MB |
| --- | --- | --- |
| First `archive sync`, from 3 nodes | 0.44 s (0.31-0.44) | 1.10 s (0.72-1.10) |
| `archive verify` | 0.12 s (0.09-0.35) | 0.99 s (0.82-1.36) |
| `restore` to 4 nodes, until writable | 2.09 s (2.06-2.13) | 4.06 s (3.89-4.64) |

`bench/restore-partition.sh tables=9900 link=LINK` destroys every copy of a partition of 10,351 MB, and times its restore from the node's start until
the first read. Here MinIO's files are on the nodes' disk, and a proxy models the link. The path's rate is that of 16 parallel downloads.

| `LINK` (MB/s, latency) | Runs | Time, s | MB/s | Share of the path's rate | Peak node memory |
| --- | --- | --- | --- | --- | --- |
| `400,60ms` | 1 | 28.3 | 365 | 95% of 386 MB/s | 246 MB |
| `1250,20ms` | 3, of one archive | 10.3 (10.1-10.5) | 1,007 (983-1,022) | 82% (80-83) of 1,229 MB/s | 402 MB |
| `none` | 1 | 10.3 | 1,009 | 10% of 10,525 MB/s | 375 MB |

A restore reaches at most about 1 GB/s on this machine, so it misses the target of 70% on a path faster than about 1.4 GB/s.

### The rebuild drill

These figures precede the latency limit and direct I/O.

[The drill](../docs/reference/drills.md#rebuild-storm) is `rebuild-storm`. `bench/rebuild-storm.sh` also runs it with bursts, with mixed value sizes, and with modelled disks of 40 MB/s. The goals are 70% of the
unthrottled rate and 1.25 times the paused phase's write p99.

On tmpfs and without TLS, on AMD EPYC VMs that ran nothing else:

| Variant | Cores | Runs | Seconds; unthrottled | Write p99 in ms, paused and rebuilding | Ratio |
| --- | --- | --- | --- | --- | --- |
| `steady` | 32 | 3 | 13.9 to 15.8 | 4.7 to 5.2, and 5.9 to 6.7 | 1.15, 1.29, 1.32 |
| `steady` | 8 | 2 | 17.0, 18.9; 10.4 | 8 to 15, and 13 to 58 | 1.6, 3.9 |
| `bursts` | 8 | 3 | 17.1 to 17.5 | 6 to 14, and 18 to 30 | 1.9, 2.1, 3.0 |
| `mixed` | 8 | 2 | 19.9, 20.0; 11.7 | 10, and 19 to 23 | 1.9, 2.3 |
| `disk` | 8 | 2 | 10.9, 11.3; 7.0 | 8, and 29 | 3.5, 3.5 |

One run meets both goals. Unthrottled, the p99 is 300 to 440 ms. The drill keeps eight cores 70% busy, and there the p99 just after
the rebuild is often as high as during it.

### Triage

Recorded at de86e609.

| 48,000 partitions, all dead | Wall time | CPU time of the tool | Peak memory of the tool |
| --- | --- | --- | --- |
| `status` | 0.03 to 0.06 s | 0.02 s | 27 MB |
| `diagnose` | 0.79 to 0.92 s | 0.55 to 0.63 s | 84 MB |
| `diagnose --json` (36 MB) | 0.56 to 0.61 s | 0.06 s | 27 MB |

These are three runs each after `local up --nodes 40 --racks 10 --partitions 48000` and `local kill nodes`, without TLS, on
a shared 32-core AMD EPYC machine. The leader takes about 0.5 s to encode the document, which grows with the drop
histories.

Without a metadata quorum: with 48,000 partitions (empty) on 60 local nodes, TLS, and half of the
nodes and two members paused, the commands took 1.8 to 2.5 s in nine runs on a shared 32-core machine.

## Cost of the correctness fixes

Commit f80e835, which precedes most of the changelog's fixes, ran alternately with 13b645b on an otherwise idle machine without TLS. The last two rows compare it with
the earlier 7e8db40. The methods are those of the linked sections. Every recovery passed its history check.

| Measure | f80e835 | With the fixes |
| --- | --- | --- |
| [400 nodes](#mass-recovery), default settings: time to writable, s | 1.40 (1.39-1.40) | 1.80 (1.60-1.91) |
| Until three copies, s | 3.85 (3.68-4.18) | 5.42 (5.25-5.79) |
| Three nodes at 80,000 writes/s: writes per CPU-second | 19,900 (19,300-20,000) | 19,800 (19,200-20,100) |
| Their p50, ms | 4.7 (4.5-5.2) | 4.9 (4.5-5.3) |
| Their p99, ms | 14 (12-14) | 14 (12-15) |
| [Four nodes](#overload), offered 520,000 writes/s of 100 B: writes/s | 503,000 (327,000-515,000) | 487,000 (481,000-492,000) |
| Offered twice that | 463,000 (426,000-491,000) | 441,000 (441,000-451,000) |

## The dark site without remote marks

`salvor drill dark-site --binary FILE --json` runs the [drill](../docs/reference/drills.md) on 42 nodes with 840 partitions, 23 GB of tables, TLS and 20,000
operations/s. It takes ten minutes, over four of them for the preload. The figures are **one run** of each version on an otherwise idle machine,
both driven by ca94655, so they establish no difference between the two. Both passed the history check.

Times count from the return of the power. A partition's own time counts from the start of the copy that it needs, or from the metadata quorum if
that is later. The late nodes start at 60 s. Approvals and the rebuild of the three lost nodes begin at 70 s.

| Measure | 56ceeca | ca94655 |
| --- | --- | --- |
| 795 partitions with two copies: own time to writable, p50; p99; maximum, s | 1.15; 1.25; 2.18 | 1.18; 1.50; 2.30 |
| 45 partitions with one copy: own time, p50; maximum, s | 43.5; 43.8 | 43.8; 44.0 |
| Approvals | 5 | 5 |
| Acknowledged writes lost; reported as certainly lost | 0; 0 | 2; 2 |
| Backlog, writes | 1,875,000 | 1,924,000 |
| Until 90% of it is acknowledged; all of it, s | 49.7; 78.5 | 50.5; 78.2 |
| Until three copies, s | 89.6 | 92.8 |
| Bytes moved over the 1.92 GB missed | 1.06 | 1.07 |

| Phase | Goodput of 56ceeca, operations/s | Of ca94655 | Write p99 of 56ceeca, ms | Of ca94655 |
| --- | --- | --- | --- | --- |
| Before the outage | 20,008 | 20,016 | 41 | 46 |
| Boot, until 20 s | 1,977 | 1,909 | 832 | 868 |
| Without the late nodes, until 60 s | 19,053 | 19,071 | 84 | 86 |
| With the late nodes, until 70 s | 19,766 | 19,746 | 166 | 179 |
| Rebuild | 19,947 | 19,948 | 245 | 295 |
| First scrub | 20,007 | 19,991 | 770 | 930 |
| Second scrub (`after`) | 19,985 | 19,990 | 1,012 | 1,008 |

## Full nodes before their changes

The methods are in [Performance](../docs/performance.md#full-nodes). "Now" is 4e684dbe. In its warm-up 3dd9de46 had a p99 of 2.9 s, 32 to 39% failed, and a node then took 0.4 GB.

| Load on the three nodes | Version | p99, ms | CPU time of each, µs | Read calls |
| --- | --- | --- | --- | --- |
| 2,000 uncached `GET`s a second | Now | 1.9 (1.7-1.9) | 290 (280-318) | 2.1 |
| | 3dd9de46 | 8.9 (7.5-9.8) | 1,400 (1,158-1,451) | 15.5 |
| 6,750 | Now | 2.0 (1.9-2.2) | 316 (297-320) | 2.1 |
| | 3dd9de46, which serves 5,400 | 762 (713-1,739) | 1,009 (1,004-1,169) | 15.4 |
| 6,750 cached ones | Now | 1.5 (1.5-1.6) | 101 (87-112) | 0.1 |
| | 3dd9de46 | 1.4 (1.4-1.5) | 184 (173-198) | 0.2 |
| 6,750 uncached `SET ... IFEQ` | Now | 13.4 (12.0-13.6) | 540 (534-542) | 2.2 |
| | 3dd9de46, which serves 4,600 | 2,739 (2,582-2,742) | 1,129 (1,102-1,146) | 15.6 |

On disks that were 75% full: no write failed in three runs of the changes through ba646652 on an idle machine, against 8 and 16% in the two cycles of one run of 0d1ebdd6. The write amplification rose from 11 to 17 to between 22 and 28.

## The transfer path before the latency limit

The method is in [Performance](../docs/performance.md#rebuild), whose runs alternated with these.

| Version, rate | Seconds measured | MB/s in and out of each node | Write p99 in ms, before | In the rebuild |
| --- | --- | --- | --- | --- |
| 3dd9de4, `auto` | 16 to 21 | 206, 182, 233 | 5.3, 5.5, 4.9 | 492, 58, 30 |

`bench/transfer.sh 3 [--tls]` measures one unthrottled copy between two processes, without load: 0.96 GB/s for 1.6 GB, in one run recorded at f80e835.

## Alert latency

With the example rules and intervals, a real Prometheus fired 11 s after a quorum was killed, 17 s after it froze, and 15 s after partitions became read-only or dead
(one run each, on a local cluster, recorded at f80e8354).

## Long verification runs

This table stood in `docs/guarantees.md` at 56ceeca. The simulation ran on eight-core virtual machines, and the rest on a shared 32-core machine, except
where a row names separate machines.

| Run | Size | Result |
| --- | --- | --- |
| Simulation, on 84f3d59 | 1,000,000 schedules: 800,000 random, 140,000 with an archive, 60,000 with a mass recovery | No lost write. In [one](simulation.md#with-the-archive-conditions-and-expiry), a key expired 1.7 s early. After its fix, that seed and 120,000 others pass |
| `drill chaos` | 10 drills, seeds 1 to 10 | Every history passes |
| Real power loss and network cuts | [40 and 400 separate machines](#outages-on-separate-machines) | Every history passes |
| Promise check, on 84f3d59 | 306 clusters, 18,702,551 operations, 440 approvals | No lost write or wrong answer. [Four clusters fail](promise-check.md#eighth-check) on an overloaded machine: a third copy does not finish in 60 s, a slow link is twice not detected, and one node's fault gives four `UNKNOWN` replies elsewhere. An earlier run served an approved damaged entry |
| Damage sweeps | All cases | No violation |
| Mutations, `-apply` | 424 | 421 fail their named test. The table gives the reason why each of the other 3 is redundant |
| Mutations, `-run Simulation -schedules 3000` | 99 protocol guards, up to 3,000 schedules each | The random simulation alone catches 91 |
| Spin, `partition.pml`, before direct opening was modelled; since then only the bounds of CI | 13 bounds, the largest 28,343,052 states | No violation |
| Spin, `identity.pml` | 2 bounds, the larger 8,976,043 states | No violation |
| Spin, guards removed | All in `spec/` | A counterexample for each |

## The loss of a tenth of the nodes, before row 850 was fixed

`bench/node-loss.sh 12`. In one run of c997b488 on 16 idle cores, every partition had three copies within 19 s, with no failed write.
The disks were then 87 to 88% full, and 62% of the writes of the next 30 s failed. On a busy machine, 25% failed during the rebuild and 51% after it.

## Mass recovery of 400 local nodes

The scripts of this section and the next are in e2314da2.

`bench/outage.py ./salvor default --tls` runs `bench/outage.yaml`: 400 nodes, 48,000 partitions and 10,000 operations/s. 250 nodes restart, and about 34,000 partitions become writable. Above 64 nodes, the launcher shares 8,000 syncs a second among them.
The two programs ran alternately, and every completed run passed its history check. 56ceeca has two runs: in a third, the host withheld cores and its cluster did not start.

| | 56ceeca | 6dbd5ebd | Goal |
| --- | --- | --- | --- |
| Time to writable, s | 2.31; 2.27 | 2.27 (2.14-2.59) | 1.5 |
| Three copies, s | 7.03; 6.46 | 7.31 (7.02-8.51) | 4 |
| Write p50 before the outage, ms | 155; 157 | 293 (289-311) | |

With expiring keys (`conditional_share: 0.1`) and `salvor diagnose` running throughout, c75f3643 takes 2.50 (2.47-3.05) s until writable, and 7.95 (7.07-8.05) s until three copies.
The fixes since 2832b2e1 show [no cost](cost-of-the-fixes-of-version-5.md#all-fixes-together) here or in the write latency.

Against 56ceeca, the time to writable is unchanged, and three copies take longer. Writes take almost twice as long, since remote marks are now on by default.
The [limits](outage-with-marks.md) are the one disk under 400 logs, and the 21 cores that the load alone takes.

## 960 nodes on 120 hosts

`bench/hosts.py ./salvor 120 '{lease: 1500ms}'` at d8765401 runs 960 local nodes in three zones, with 48,000 partitions, TLS and 1,000 operations/s. A random half of the hosts loses power and returns at once.
About 24,000 partitions become writable again. All three runs passed their history checks, and every partition started with its copies on three hosts in three zones.

One machine needs that longer lease: with the default of 400 ms, idle nodes take over half of its 32 cores, and the cluster was not healthy after 45 s.
On 120 VMs of three cores, with default settings (2fede8aa), it was healthy after 6 s. In two power losses of half of the hosts, `status` showed every partition writable after 2.1 and 3.2 s,
and three copies after 5.9 and 5.8 s. No approval was needed, and the history passed ([run](dark-site-on-separate-machines.md#960-nodes-on-120-machines)). The table is for the local runs.

| | tmpfs, two runs | One disk, one run |
| --- | --- | --- |
| Healthy after the first start, s | 9.8; 8.9 | 10.7 |
| Time to writable, s | 3.3; 3.4 | 5.3 |
| Three copies, s | 6.6; 6.8 | 15.2 |
| Metadata leader without failures, 20 to 30 s after that start: cores | 1.1; 1.1 | 0.9 |
| Read; written, MB/s | 1.7 to 1.8; 42 to 46 | 0.9; 19 |
| In the 6 s after the power cut: CPU-seconds | 8.7; 8.6 | 8.0 |
| Written, MB | 461; 443 | 441 |
| In the recovery: CPU-seconds | 11.6; 11.4 | 21.2 |
| Written, MB | 478; 476 | 938 |
| Peak resident memory, MiB | 1,091; 1,252 | 953 |

The leader's bytes include its sockets and its files. The [journal](leader-load-of-many-nodes.md) has the failed runs.

## Rebuild on separate machines

Of six four-core VMs with TLS and partitions of 1.5 GB, two were lost. The other four took 2,250 writes/s each as primaries. Their traffic passed through tunnels with a round trip of 2 ms,
in which bare TCP carried 226 to 307 MB/s into each; the disks wrote 1.7 GB/s or more. Each row is one run of d4ca2c80, on noisy hosts.

| `rebuild set --rate` | MB/s into a node | Write p99 in ms, without and with the rebuild |
| --- | --- | --- |
| 20MB/s | 20 | 49, 53 |
| 83MB/s | 80 | 49, 133 |
| 167MB/s | 132 | 49, 371 |
| auto, with second copies | 120 | 46, 179 |

Of 42 such VMs with 7 GB each, 14 were lost beside 30,000 operations/s. In one run of 5ca4d110 the others received 83 MB/s each, at about 1.8 times the usual write p99. Every partition was writable
after 30 s, and had three copies after 48 s.

To copy 120 TB in an hour, each of 400 nodes needs 83 MB/s, or each of 200 needs 167. On these machines neither fits the latency budget, probably because of the tunnels' cost for each packet.

## Write path before batching

`bench/requests.sh NODES RATE 3 -read-share 0.1`, three alternating runs.

| Nodes; operations/s; client | Version | Write p50, ms | Write p99, ms | Read p50, ms | CPU time of all nodes, µs |
| --- | --- | --- | --- | --- | --- |
| 3; 7,700; Go | 56ceeca | 3.5 (3.5-10.7) | 6.1 (5.6-32) | 0.53 (0.52-1.6) | 461 (349-462) |
| | f73fef31 | 3.5 (3.4-3.9) | 8.1 (7.6-9.3) | 0.47 (0.45-0.51) | 349 (338-349) |
| 24; 60,000; Go | 56ceeca | 22 (22-47) | 48 (45-84) | 4.3 (4.2-5.9) | 135 (134-154) |
| | f73fef31 | 13 (13-19) | 22 (22-35) | 0.63 (0.62-0.98) | 275 (258-279) |
| 24; 60,000; go-redis's cluster client | 56ceeca | 53 (50-83) | 104 (95-173) | 6.0 (5.6-8.0) | 243 (238-257) |
| | f73fef31 | 32 (31-36) | 60 (54-62) | 2.0 (1.9-2.2) | 288 (288-294) |

On 24 nodes, latencies are lower than those of 56ceeca, but a Go client's operation takes twice the CPU time. On three nodes the write p99 is a third higher. The host withheld cores from the slowest run of each program.
With `mark_holders=0`, the write p50 on three nodes was 1.9 (1.8-2.0) ms at bcd4d85d.

## Three nodes on one disk, before the I/O scheduler

`bench/rebuild.sh 12` copies 8.9 GB. The programs ran alternately on an idle machine, and no write failed.

| Runs 1; 2; 3 | 56ceeca | f73fef31 |
| --- | --- | --- |
| Seconds | 24.0; 19.9; 14.9 | 22.4; about 34; 22.6 |
| MB/s in and out of each node | 123; 149; 198 | 132; about 87; 131 |
| Write p99 in the rebuild, ms | 100; 643; 45 | 39; 14; 44 |
| With three copies | 8.5; 163; 14 | 8.8; not measured; 12 |

The rebuild is slower than that of 56ceeca in two of three pairs, and its write p99 is lower, but still four times the baseline. Two runs of 56ceeca were shorter than the script's minimum of 20 s, and the host withheld cores from the second pair.
An external timeout of 128 s ended five runs before the end of the script. It ended run 2 of f73fef31 before its baseline and checks, so its duration is estimated from its count of writes.
The other five histories passed, and the four scrubs that finished found no damage.

Without load, a node copied 365 (328-367) MB/s at 1280a29, in runs of 6 s from hard-linked sources. That is 74 to 84% of a program that only copies the files through TLS, at 3.7 to 4.0 CPU seconds per GB against that program's 2.0 to 2.3.
