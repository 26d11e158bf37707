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
