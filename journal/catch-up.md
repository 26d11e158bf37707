# Catch-up after a missed merge

## Problem

A merge replaces files, so a copy that missed one fetched the partition again: 3.96 GB for 0.8 MB of writes. A new copy
followed the newest checkpoint, and never finished if merges replaced the tables in transit (incident 71). Both then read
everything back before the partition opened.

## Which tables to keep

| Option | Verdict |
| --- | --- |
| Keep the missed entries | Not built. The copy would open sooner, but still fetch every merged table afterwards, and the entries need a second store on disk |
| Keep the replaced tables beside the merged ones | Not built. It doubles the space at once |
| A compaction boundary in the record | Not built. A fetching copy moves it, so each round would be a Raft entry, and it would need cluster version 3 |
| **The primary protects the tables that it finds while a copy is outside the write set** | Chosen |

The boundary needs no storage. While one primary protects a copy's tables they stay in the manifest, so the next primary's
whole manifest includes them. It protects some newer runs needlessly, which the bound of 32 runs limits.

An absent copy is protected until it has missed half of the live data, since the whole partition is then twice the missed
bytes. A fetching copy needs more: at 1.5 times the flush rate it moves about four times the partition.

`TestIncident71CopyFinishesUnderOverwrites` exceeded its limit of six times at seed 18, and the copy ended at 7.2. None of its 14,722
blocks arrives twice. The test derives the rate from a short sample of its writer, which then runs faster: at 0.87 of the rate, not
two thirds, it writes 5.6 times the partition during the copy. With the writer paced to two thirds, that seed moves 3.2 times.
In 40 runs a copy moved the partition, what was written meanwhile, and 0.2 to 0.8 times the partition more. The test now paces its writer to four fifths.

**Wrong guesses.** A learner first counted as fetching until it lost its role; one that was cut off then delayed the gap of
a lost block without end. It now counts only while it repeats its request. Low space was first a quarter, and then a third,
of the tables' size. A single partition still filled its simulated disk, because the delayed merge stores its newer runs twice.

## Read-back

Reading each table back as it arrives would hide the delay, but leaves a window in which the table goes bad and the old data
is then discarded, which a test of incident 53 covers. So an assembler switches first and keeps its old checkpoint and entries.
Learners still read first: no write waits for them. The gain of this change alone was not measured.

## Measurements

`bench/large-partition.sh 10000` at 200 MB/s, on an idle 32-core machine with all three nodes on one disk, alternately. The
script did not yet repeat refused writes, so the partitions reached only 5 to 8 GB, and there was time for two runs each.
The new side is e5a4fcf.

| | 877d2b1 | Protection |
| --- | --- | --- |
| Bytes moved over bytes missed | 3,627 / 1,677 MB, 2,024 / 1,796 MB | 1,845 / 1,854 MB, 1,735 / 1,744 MB |
| Writable after the copy starts | 9.2, 3.6 s | 6.0, 3.8 s |
| Writable after a power cut | 0.42, 0.48 s | 0.46, 0.50 s |
| The same with 20 bad sectors on each copy | 0.41, 0.47 s | 0.46, 0.48 s |
| Rebuild | 1.17, 1.35 GB/s | 0.81, 0.76 GB/s |

The second run of 877d2b1 evidently missed no full merge. The new side copies more slowly on an idle disk, probably because
it now waits for each part of a table to reach the device.

At the full size (4fddcd4, 10.5 GB, one run), the catch-up moved 2,520 MB for 2,534 missed and took 6.5 s, and the rebuild ran at 0.49 GB/s.
On the same machine `bench/transfer.sh 1.5` gave 0.96 GB/s against 1.93 for 877d2b1, with 40% more CPU time for each byte (one run each, of under 2 s).
So overlapping the write-backs has not restored the unthrottled rate. The cause was not traced.

## Where a copy still moved the whole partition

`bench/catch-up.sh` kills a copy of 200 MB while a full merge is due or running. One run each, with TLS and evicted tables, on a busy machine:

| Returns as | Missed | Moved | From its start until it is a member |
| --- | --- | --- | --- |
| Second copy | 20, 110 MB | 20, 111 MB | 0.16, 0.23 s |
| Third copy | 20, 90 MB | 20, 91 MB | 0.13, 1.50 s. Above 64 MiB it waits for the rebuild's rate to rise |

**Wrong guess:** that any missed merge costs a copy the partition. Only the end of the protection does. In the simulation, with four seeds and a partition of 8 MiB whose
newer runs had 18 to 25% of the oldest when the copy left:

| During the absence | Bytes moved over bytes written | After the change |
| --- | --- | --- |
| 12% is overwritten; 55% | 1.0 to 1.5; 1.0 to 1.9 | |
| Eight restarts of the primary, six flushes apart | 7.5 | 1.1 |
| 60% of the keys are deleted, and 3% written | 15, which is less than the deleted values | See below |
| Space is low, and 12% is overwritten | | 8.3 |

Each new primary protects all the runs that it finds, and at 32 runs the protection ended. With up to 13 runs between merges, two failovers can reach that. An absent copy now
keeps the oldest 16 runs instead, which include its own unless it left with more.

Deletes ended the protection once half of the partition was garbage, on any disk. They now do so only when another node gets a copy, which would have to fetch that garbage. With two thirds of the keys
deleted and 3% written, the copy moves 1.1 times the written bytes instead of 11.5. The cost is that the deletes free no space until the copy returns or is replaced, or a disk is 80% full.

**Missed: low space.** That merge frees space that clients need. Ending the protection later would move the bound only from 80% to 83% of the disk (calculated). Only stored entries, the first option above, would let the copy
join before it has the result.
