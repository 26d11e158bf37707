# The archive

A node at the users' rate serves 120 partitions of 10 GB, each with 19 writes a second. It may make 5 requests a second and upload 6 bytes
per written byte, with a lag of 2 s. A donor must find one partition among 48,000 without reading 400 nodes' objects.

## Where entries go

The losers were rejected by calculation, and not built.

| Option | Requests/s a node | Reading one partition |
| --- | --- | --- |
| An object per partition and second | 120 | One listing |
| Only node batches | 1 | 86,400 batches for each day since its checkpoint. One idle partition pins them all |
| Batches, and a segment at each flush | 2.7; 5.7 with 333 partitions | One listing. The rate follows `memory_table_size` |
| **Batches, and a segment every 3 minutes** | 1.7; 2.1 measured, with audits and sweeps | One listing and up to 180 envelopes |

Each entry is thus uploaded twice, at 0.76 bytes per byte for the load's values. Omitting the entry digests, which a reader computes, saves 16 bytes each.

A new primary does not ask where the archive ends. It uploads all that it has in memory, and readers drop the duplicates. Backups keep flushed
entries for 5 s, since otherwise a flush just before a crash leaves a gap.

## Which tables

Merges rewrite each byte of a large partition about 11 times (modelled), so not every table can be uploaded. Each written byte earns 5 bytes, less its two log copies,
and a checkpoint is archived once that pays for its missing tables. After a full merge that takes a third of the partition's size in entries.

## The write p99

Encoding one second of writes takes 6.3 ms, and a node at this rate runs on one thread. `bench/archive.sh 4 480 7`, write p99 in ms. The host
withheld 1, 152 and 54 CPU-seconds in the three runs, so only the first separates the options.

| Option | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| No archive | 5.05 | 33.3 | 11.2 |
| Encode at once (76586d9) | 5.57 | 15.3 | 11.8 |
| Restore all threads during a batch (60b0eaf, reverted) | 6.14 | 20.2 | 8.8 |
| **Sleep 100 µs after every second chunk** | 5.25 | 40.2 | 10.8 |

Nine later pairs on a quiet host gave 5.21 ms (4.96-5.57) with the sleep, and 5.44 (4.96-5.92) without an archive. That spread exceeds the
difference between the options in run 1, so the sleep's own gain is not established.

## Restore

Replaying keys through a client would allow another partition count, but runs at the write path's speed and is a second mechanism. `restore`
instead seals each partition at an archived position, and the donor does the rest. The archived ballots may exceed the new cluster's, so the same
Raft entry raises the term offset. The copies are asked twice whether they are empty: unfenced, so that a cluster with data is not disturbed, and then fenced.

## Mistakes that the simulation found

- The backlog was bounded by one memory table, so a high write rate made gaps with a healthy store. A large backlog now starts a batch early.
- Those batches then used up the request budget, and garbage collection never ran. They, urgent jobs and a donor's reads are no longer charged.
- A flush before a node's first tick released entries before the archiver existed.
- Batches were deleted on the evidence of the last audit, up to 10 minutes old. A segment that was lost since then cost the only other copy (15 of 2,000
  schedules). The first guess was a false alarm of the monitor, but `archive verify --remove-damaged` caused the same loss. A sweep now lists each partition itself.
  A segment that is corrupt, or lost during the sweep, still costs its times: segments are not read back.

## Left open

An approval reaches the archive with the partition's next server. If the whole cluster is lost before that, a restore includes what the approval abandoned.
