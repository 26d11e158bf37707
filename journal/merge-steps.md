# Space on a full node: merges in steps, and table format 2

## Problem

A partition doubled between full merges, and was stored a third time during one. A delete is a few bytes, so deletes never
made a merge due. A cold lookup read the whole filter of every run. A `SCAN` call read until it had found its keys, however
many deleted ones came first, on the workers of `GET`.

## Result

`bench/space.sh PARTITIONS 600000 100000`, three alternating runs on an idle 32-core machine, with both partition counts at
once. The new side also has other changes to the write path, so CPU time and disk
bytes are not this change's alone.

| | 877d2b1 | Steps |
| --- | --- | --- |
| Peak space over live data, 24 partitions | 1.95, 1.93, 1.94 | 1.47, 1.31, 1.31 |
| The same, 1 partition at 100,000 writes/s | 3.28, 3.15, 3.22 | 2.84, 2.43, 2.32 |
| Space 12 s after deleting 90%, 24 partitions | 15.0, 14.8, 14.4 | 1.07, 1.44, 1.25 |
| 40 `SCAN` calls after that, 1 partition | 4.06, 3.56, 2.54 s | 0.05, 0.03, 0.03 s |
| CPU for each write, 24 partitions | 32.3, 35.2, 34.6 µs | 38.5, 35.0, 34.3 µs |
| The same, 1 partition | 27.4, 24.2, 24.3 µs | 25.6, 27.2, 27.3 µs |

**Missed.** One partition that is overwritten every 6 s exceeds 1.5. Its merges need four times the flush rate from one
goroutine, and a trace showed each step waiting for the running flush, since a manifest has one successor at a time. Steps
now grow fourfold when flushes overtake them; that was not measured again. Growing them to the whole backlog raised the peak
in the simulation, so they take half of it. Only refusing writes would bound the space at any rate.

## When to merge

| Option | Verdict |
| --- | --- |
| Count each newer record as the average old one | Not built. A few hot small keys above large values would merge 10 GB after each flush |
| Look up sampled keys at each flush, and store the live size | Not built. It costs CPU for each write, and old tables have no such figure |
| **Sizes of the runs, and a sample of stored records now and then** | Chosen. Sizes bound overwrites exactly; the sample finds deletes and shorter values in either format |

The first sampler took the last key of a block, which the index supplies. With 15 records in a block and every third key
deleted it found 14 of 24 MB. It now takes the record at the sampled offset.

Write amplification, modelled on sizes for 10 GB of distinct keys in flushes of 1 MB, the worst case for an early merge:

| Full merge at | Tier width | Most runs | Amplification |
| --- | --- | --- | --- |
| 100% (877d2b1) | 4 | 19 | 6.9 |
| 30% | 4 | 13 | 8.9 |
| 30% | 5, 6, 8 | 13 | 8.3, 8.2, 8.0 |
| **25%** | **5** | 13 | 8.5 |

30% and 28% peaked at 1.52 to 1.58 on a simulated partition of 8 MiB. So did the merge of a large tier shortly before a
full merge, which is now left to that merge.

## Steps

A step replaces part of the oldest run, and the newer runs stay until the last one. Freeing them earlier needs a lower bound
in each file's descriptor, or an older run would show through; descriptors are compared everywhere, so that was not built.
The cost is that new keys are stored twice meanwhile. The gain is that every manifest is valid by itself: a new primary, or
877d2b1, needs to know nothing about the merge.

## Filter

`BenchmarkColdAbsentGet`: sectors that 3,000 lookups read, each through a new store, from 13 runs of 600 MB.

| | Median | p99 | Maximum |
| --- | --- | --- | --- |
| 877d2b1 | 1,540 KiB | 1,564 KiB | 1,600 KiB |
| Format 2 | 52 KiB | 52 KiB | 100 KiB, for false positives |

A filter block under the digest tree would also need the root page, a leaf page and the sstable's footer: about 24 KiB a
run. So the manifest locates the filter, and each segment has a checksum whose seed is in the manifest. Building the filter
is 4% of a merge's CPU. Warm lookups did not change (3.2 to 3.4 µs against 3.1 to 4.3). Sorting a flush by abbreviated keys
showed no gain in `BenchmarkFlush`, which the disk dominates.

The decree is the sstable's sequence number, which was stored as zero before, so the record header costs no byte.

## The two misses, again

**One hot partition.** Merging and flushing take a third of a core, so the merge waits: with flushes back to back, one step is installed for each. With flushes of
a tenth of the live data and steps of s times it, the peak is about 1 + 0.2/s + s: 2.7 at the present eighth, and 1.9 at best. Tripling the step after each flush, up to 3/8, gave 2.19
against 2.26 to 2.68 (a busy machine), and was not kept. 1.5 needs steps that install during a flush, and a flush that does not pin its base.

**A false positive** opens the table: digest pages, footer, index and a data block, 48 KiB beside the 52 of 13 filters. It affects about 1% of such lookups. No filter makes 64 KB a
bound. A second filter would make it rare, for about 1.4% of the disk and one more sector in each cold lookup that finds its key, which is more than it saves. It was not built.
