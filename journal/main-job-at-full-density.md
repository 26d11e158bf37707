# The main job at full density

## Questions for separate machines

The largest partitions that had been rebuilt on separate machines had 1.5 GB, and the hour was only modelled. One machine cannot answer these, since its nodes share one disk and have no link:

1. Forty nodes of 3.6 TB lose four for good. How long do the lone copies refuse writes, and how long until three copies? Which resource is busy meanwhile?
2. How much of the rise of the write p99 is the cost of the bytes themselves, which a bare TCP copy shows?
3. Do emulated tables give the same rate and latency as real ones?
4. What do the changes of cluster version 6 gain there, and in the outage of half of the racks?

Forty machines are the smallest cluster that loses a tenth of its nodes and still has lone copies on several sources.

## The benchmark

`bench/fleet` is one program for every machine. All follow one schedule from a common start time, so no machine takes commands from another. The price is slack in the set-up, and a void run if one machine is late.
It replaces `bench/outage.py` and `bench/hosts.py`, which ran on one machine and printed no limits. The scenarios and seed 1 were fixed before the first run, and a test pins the failing nodes.

The product has one hook, `cli.WithFileSystemWrapper` (c5ea7630, 11 lines). To measure the release, check out e2314da2, cherry-pick that commit, and copy `bench/fleet` and `bench/internal` into it.

| Way to hold 3.6 TB on a disk with 24 GB free | Verdict |
| --- | --- |
| Reflinks on XFS, as `bench/full-node.sh` uses | Holds the initial tables, but not the 400 GB that each node receives |
| Receive into real files, and free them once complete | Not built. Real allocation, but it adds deletions, which alone raise the write p99, and a data path that preallocates would overflow the disk |
| **A template for reads, a circular file for writes** | Chosen: `bench/internal/emulated`, about 400 lines. It wraps `vfs.KernelFile`, so the node's own direct I/O, checksums and syncs run |

A block's digest covers its partition, so the emulation computes each table's digest tree from the template's hashes. A test compares the result with the bytes of the real table writer.

### What went wrong

1. **The installation was late twice.** A node computes 880 million digests for its manifests. That took 34 to 57 s where the schedule had 32, and then 96 s on a VM that had half of its cores stolen. The loop is now twice as fast, and has 92 s.
2. **The first template had eleven runs, like a partition between two full merges.** Three small flushes then exceeded the bound of 13 runs, and the widest tier was the template's own 517 MB. Those merges wrote real files at 16 MB/s on the median node,
   and would have filled the first real disk within ten minutes. That run was ended after 449 s. The template is now one run.
3. **The busiest network interface was the tunnel's**, whose counters missed the received bytes. The benchmark now counts the interface that leads to the nodes.
4. **A slow disk made its machine miss the link's measurement**, which then read 0. Each bare measurement is now bounded by time.

### What it cannot show

- That a copy is durable, or anything about damage. A partial table is empty after a restart.
- Allocation, fragmentation and deletion on a full file system. The emulated free space ignores the log and new tables.
- A device's own cache: the host sees the same 10 GB again and again. The guest's page cache is bypassed.
- **Merges of large runs.** The run with eleven runs shows their cost in e2314da2 (below). By reading, more is hidden: from 80% full, garbage weighs three times, so an ordinary 10 to 16% of garbage makes every full merge due at once.
  The survivors pass 80% in the second half of the hour.
- The emulation's own cost counts as the server's. With eleven runs, digest trees were 4.7% of a node's profile, and their cache holds about 90 MB.

### Against real files

e2314da2 on 40 machines, each with 36 copies of 336 MB (12 GB, in several runs), loses four: `-partitions-per-node 12 -partition-size 333e6`, with `-real-files` or `-disk-percent 50`. The four runs alternated.

| Runs 1; 2 | Real | Emulated |
| --- | --- | --- |
| The last lone copy is writable, s | 22.4; 16.2 | 15.8; 15.1 |
| Three copies: half, s | 22.5; 32.5 | 32.5; 28.8 |
| 90% | 31.3; 40.0 | 41.3; 37.5 |
| Last | 37.5; 53.8 | 46.3; 62.5 |
| The median server meanwhile: cores | 0.73; 0.73 | 0.73; 0.72 |
| Disk busy, % | 35.7; 35.7 | 34.6; 34.8 |
| Written, MB/s | 56; 50 | 50; 52 |
| Write p50 before; meanwhile, ms | 28, 49; 33, 48 | 28, 42; 26, 46 |
| Write p99 before; meanwhile, ms | 135, 171; 94, 178 | 52, 105; 106, 183 |

CPU time and the disk's busy time agree within a few percent, and the times differ about as much between two runs of one kind as between the kinds. That holds at about 40 MB/s a node, where the disk is no limit. It is not shown for a saturated disk.

## The hour in e2314da2

**One run, with emulated tables, ended 14 minutes after the loss.** The 48 VMs have three cores each, on noisy hosts, and a tunnel on those cores carries their traffic. [The reports](main-job-reports.md) have every table.
The four lost nodes leave 1,262 partitions with two copies and 88 with one: 59 of those on n27, and 29 on n36. 14.4 TB are missing.

| Seconds from the loss | Limit | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Partitions with two copies are writable | 0.41: a lease and two writes | 0.57 | 0.60 | 0.64 |
| Lone copies are writable | 1,536: n27's 590 GB over its bare 384 MB/s | 14 of 88 after 840 s | | **Extrapolated: 7,400** |
| Three copies | 1,375: all bytes over all links | 321 of 1,350 after 840 s | | **Extrapolated: over 7,400**; 3,300 at the cluster's total rate |

| The median node | Server, cores | Tunnel and kernel | Idle | Stolen | Out; in, of 294 MB/s | Disk busy | Write p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.69 | 1.13 | 0.95 | 0.13 | 5; 5 | 35% | 39; 131 |
| Beside a bare TCP copy of 110 MB/s | 0.54 | 1.43 | 0.72 | 0.22 | 114; 115 | 28% | 87; 319 |
| In the rebuild | 0.96 | 1.20 | 0.50 | 0.26 | 127; 124 | 34% | 143; 334 |

**The hour is lost in the tail, and the tail is one node with the wrong work.** n27 sent its lone copies at 80 MB/s, a fifth of its link. Meanwhile it received third copies at 117 MB/s, which left it 0.37 idle cores.
Other nodes sent third copies at up to 290 MB/s. The cluster's total rate would just have met the hour. `status` estimated 3,505 s more at 840 s, which is about half of what n27 still needed.

The write p99 is that of the bytes themselves: on these machines a bare copy raises it 2.4 times, so a budget of 1.5 times the idle latency cannot be held at the rate that the hour needs.
Apart from the lone copies, 52 probes of writable partitions failed. The history of 1.0 million operations passed.

With eleven runs in each partition (one run of 449 s on the same machines), n27 sent 65 MB/s, the median node received 120 MB/s with the merges' output, and the write p50 and p99 were 173 and 406 ms.
The first garbage estimates of all 120 primaries of a node are due together, 313 s after its start. They took 27% of n27's CPU time in a profile of 10 s, outside any budget.

## The hour in 47e55000

**One run, with emulated tables**, on the machines and with the seed of the run above. The build has the I/O scheduler, the new data path and the priority of lone sources. It also shared one connection between two nodes, which 70976d8b reverted,
and it lacks the spacing of garbage estimates. Its history passed the check.

| Seconds from the loss | Limit | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Partitions with two copies are writable | 0.41 | 0.49 | 0.56 | 0.61 |
| Lone copies are writable | 1,719: n27's 590 GB over its bare 343 MB/s | 827 | 2,097 | 2,376 |
| Three copies | 1,299: all bytes over all links | 1,523 | 2,815 | **3,396** |

| The median node | Server, cores | Tunnel and kernel | Idle | Stolen | Out; in, MB/s | Disk busy | Write p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.52 | 0.91 | 1.40 | 0.04 | 4; 5 | 22% | 26; 72 |
| Beside a bare TCP copy of 110 MB/s | 0.50 | 1.45 | 0.85 | 0.13 | 114; 115 | 24% | 59; 241 |
| Of 167 MB/s | 0.46 | 1.53 | 0.62 | 0.29 | 171; 172 | 23% | 113; 453 |
| In the rebuild, until 2,793 s | 0.88 | 1.22 | 0.62 | 0.22 | 121; 143 | 32% | 113; 268 |

- **The machines now mostly compute**, more than half of it in the tunnel. An unpaced bare copy beside the load reaches only about 235 MB/s. The write p99 is 1.1 times that beside the slower bare copy. Each bare copy lasted only 15 s.
- **The lone copies took 1.38 times their limit, against a goal of 1.3.** n27's link was full: it sent 360 MB/s, more than its bare measurement of 3 s. But only 590 of its 855 GB were second copies. The rest served third copies, which a lower priority did not prevent.
  Without those it would have finished after about 1,650 s. Third copies should not read from a node that has lone copies. The report's extrapolation counts all sent bytes, so it was too low for this run, and may be for e2314da2's.
- From 190 to about 370 s every node was a quarter slower. Garbage estimates took 34% of n27's profile then, a quarter of that in the emulation.
- Eight probes failed before the loss, beside the bare copy of 250 MB/s. None failed after it.
- **The hour is met with 6% to spare, at 2.6 times the limit.** The limit ignores the live load's CPU time. The last four targets received 106 to 112 MB/s, about the rate that the deadline needs, against 130 for the median one. The estimate of `status` implied a total of 2,450 to 3,200 s in the first half, so it was up to 28% too low.

## Half of the racks

All runs used the same 48 machines, which are not those of the hour, and passed their history checks. The order was e2314da2, 01c12946, and so on alternately; then 17a50cf2, e2314da2 and 17a50cf2. 01c12946 has the shared connections.

| Each run | e2314da2 | 01c12946 | 17a50cf2 |
| --- | --- | --- | --- |
| Last partition with two copies is writable, s | 0.56; 0.63; 0.88; 0.59 | 0.56; 0.58; 0.58 | 0.62; 0.58 |
| Sources have finished their second copies: half, s | 13; 12.9; 13.2; 13.2 | 11.4; 11.3; 11.1 | 11.2; 10.4 |
| 90% | 16.1; 15.4; 17.6; 15 | 12.3; 11.5; 12 | 12.7; 12.9 |
| Last | 18.5; 16.7; 31; 23.2 | 17.5; 12.3; 12.4 | 16.7; 14.6 |
| Limit: the slowest source's bytes over its bare link, without the 5 s of `replace_lone_after` | 4.62; 5.03; 2.66; 8.32 | 5.7; 5.72; 2 | 4.26; 10.1 |
| After the return: last dead partition with two copies is writable, s | 0.90; 1.15; 1.06; 1.09 | 1.1; 1.16; 1.38 | 1.33; 1.37 |
| Last with one copy | 11.4; 10.3; 10.6; 10.4 | 7.72; 7.84; 7.56 | 7.84; 8.06 |
| Third copies, s from `replace_after=5s` | 10.5; 11; 12.5; 8.51 | 10; 6.51; 9.01 | 11; 9.51 |
| Write p50 before the fault, ms | 30.2; 34.6; 27.1; 29.1 | 22.4; 26.2; 20.4 | 27.6; 26.1 |
| Write p99 | 72.2; 87.6; 143; 99.8 | 128; 78.3; 62.2 | 109; 75.3 |
| Write p99 during the second copies | 216; 223; 270; 272 | 268; 206; 160 | 414; 512 |
| Packets that the median node sends a second | 15,987; 15,437; 16,499; 16,997 | 11,125; 10,160; 11,311 | 11,970; 11,922 |
| Its busy cores, with the tunnel | 1.86; 1.86; 1.87; 1.89 | 1.48; 1.43; 1.54 | 1.57; 1.53 |
| Cores of the metadata leader | 0.67; 0.78; 0.65; 0.64 | 0.30; 0.32; 0.33 | 0.33; 0.31 |

Two earlier builds, with one run each, found bugs that no simulation had:

| Build | Sources: half; last, s | Cause |
| --- | --- | --- |
| c6799dc4, the first I/O scheduler | 17.9; 26.2 | It took the tunnels' jitter for a queue. Sources sent about 40 MB/s, with a core idle |
| 47e55000 | 14.9; 40.7 | One VM with 1.9 cores stolen sent 5 to 25 MB/s. Three more sources ended when it had received its last copy |

My first reading of that tail compared it with a run of e2314da2 in which the same VM had lost only 0.2 cores. That was no fair comparison, and the release too has had a tail of 31 s.

In the last builds the first byte moves after about 6 s, of which 5 are `replace_lone_after`. The median source then needs 5 s for under 1 GB, and has one core idle. That, and the slow VMs, remain between the result and the limit.
The write p99 varies more between runs than between builds, so these runs show no change in it before the fault. During the second copies, whose period includes the failover, 17a50cf2 has almost twice the release's p99, and 01c12946 does not. The cause is not traced.
