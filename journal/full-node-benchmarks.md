# Benchmarks of full nodes

**Problem.** The users' nodes hold 360 partitions of 10 GB, and a development disk has 80 GB. A prototype showed that reads and merges behave
differently at that size, but it patched the product, so it could not compare two releases. `bench/rebuild.sh` ran for 4 to 12 s, with values of
250 kB, against a baseline that had mostly two copies and unfinished merges.

## Sharing the bytes

| Option | Disk for three nodes of 3.6 TB | Result |
| --- | --- | --- |
| Hard links among partitions, as in the prototype | 10 GB | The first plan. A block's digest covers its partition, so an unchanged binary would find every block bad. All partitions would also share their cached pages |
| A FUSE file system that computes the digest pages | 10 GB | Not built: each uncached read would wait for another process |
| Reflinks on a sparse XFS image, with one digest tree for each partition | 27 GB, of which the trees are 15 GB | Chosen. Each table has its own inode and cached pages. The image also reports the free space of a real disk, which the merge policy reads |

The cost is root, and a loop device under the tables. The logs stay outside the image, since a sync through the loop device syncs the whole
image. A scrub of six such partitions checked 864,898 blocks and repaired none.

## Filling a node

Writing 10 GB of small values through a cluster takes minutes, and leaves its runs in a state that depends on timing. `dataset install` instead appends one
replica state to each stopped node's log for each partition. Its manifest is at the partition's last log position, so that no earlier
install entry replaces it. The same tool makes unshared tables for the rebuild, the merge cycles and the single partition.

## Wrong guesses

- A manifest whose full merge is due starts no merge after a restart: the primary waits for its next flush. The first version therefore measured
  no merge at all: 5 kB to disk for each write, instead of 117. The scripts now cause a flush.
- Repeating the keys of an earlier load after a restart read 10 kB from the disk for each `GET` "from the page cache". The earlier load had
  found the indexes in the nodes' own caches. Both passes now start with new processes, and the second reads 0.1 kB.
- At 2,000 reads/s, a `GET` that reads no table takes 210 to 310 µs of CPU time on a busy machine. The script measures that too, so that it can be subtracted.
- The rebuild's CPU time for a GB, as a difference from the baseline, was 0.95, 1.0 and 4.8 s in three runs on a busy machine. It needs an idle one.

## Definitions

A merge cycle ends once every table from its start has been deleted. That needs no knowledge of the policy, so it also applies to staggered
merges. Table traffic is the size of each completed table, from inotify, since polling would miss a flush that is merged at once.

The rebuild's baseline follows the rebuild. Before the loss there are four nodes, each with three quarters of the replicas that it has afterwards.

## Open questions

| 56ceeca | Earlier measurement | These scripts, one run |
| --- | --- | --- |
| Read calls of an uncached `GET` at 3.6 TB | 19 | 14.8 |
| Write p50 when the merges begin | 127 to 151 ms, with two cores a node | 14 ms, with ten threads a node |
| Rebuild on `auto` | 49 to 78 MB/s, against a write p99 of 4.7 ms without it | 124 MB/s, against 15 ms |

None of the differences was investigated. The host withheld much CPU time in these runs, and a higher baseline latency may let the controller
raise its rate. The plain writes at 3.6 TB ran beside 46 MB/s of reads on each node, which matches the scrub of recovered partitions.

The write p99 of the single partition of 10 GB was higher after its full merge (103 ms) than during it (61 ms). The cause is unknown.
