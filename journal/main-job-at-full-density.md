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
- The emulation's own cost counts as the server's. With eleven runs, digest trees were 4.7% of a node's profile, and their cache holds up to 64 MB.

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
