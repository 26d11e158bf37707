# Bounding the metadata state

## Problem

With 48,000 partitions and 79 restarts of all nodes, the snapshot was 1.13 GB, above the 1 GiB that a member accepted.
Members took 8 to 17 GB and 32 s to start. Two things grew: a history of up to 256 decoded events for each partition,
and a record's seals, one for every failover that followed a write.

## Seals

A seal voids the entries beyond its position whose ballot is below its fence. Without it, a copy that slept through
that failover could donate those entries, or offer them as the best copy of a lossy recovery.

| Option | Why not |
| --- | --- |
| Drop a seal once every listed copy has applied it | A restored image, or a disk that forgot the truncation, has applied it and holds the entries again. One absent copy also keeps every seal |
| Drop old seals, and rely on the digest chain | The chain exposes a void entry only against a known position. A lossy recovery has none, and an assembler that took the entry can never reach the seal |
| Void everything below the oldest kept seal | A learner's log, and the checkpoint of a quiet partition, end there legitimately. The last copy of a partition would become empty |
| Mark what was pruned (chosen) | |

A record keeps its 3 newest seals, and the 8 newest approvals before those. The seal after a gap records whether the
gap held an approval. `Record.IsValid` accepts an entry that no kept seal voids if one of these holds:

1. No seal was pruned for its ballot. The kept seal is then the one that always decided.
2. It has the ballot of the kept seal's position. One ballot has one history, and the position is in the partition's.
3. Its copy had committed it, and the gap held no approval. Only an approval voids a committed entry.

A copy keeps the prefix of its log that ends with its last valid entry, since equal positions mean equal histories.

**No void entry becomes valid.** Each case proves that no seal, kept or pruned, voids the entry. None depends on what the
copy did later, so it covers a copy that was away, an image and a forgotten truncation alike. The one way to pair a
committed point with another history's entries is to lose log records from the middle. Such a log has an unbounded
tail, and only its checkpoint counts as committed.

**No current copy is cut.** A member of a write set holds the position of the seal that opened it, which case 2 accepts.

**No copy that is catching up is cut.** A replica is clipped when it takes a role, and never while it keeps that role. A
learner's committed point follows its log. An assembler takes entries of a gap only from a donor that has committed
them or whose log ends validly, and then stores them as committed.

The costs: a copy that missed three failovers with writes quarantines its uncommitted entries, and fetches again those
that were valid. A learner that crashes inside a gap repeats its last batch. A copy whose log ends before the ninth
newest approval is quarantined whole, with an alarm.

The first sketch trusted the committed point everywhere and kept every approval, which is no bound. It also let the
donor decide what to donate, but a donor may hold an old record, so the receiver decides.

A property test replays up to 80 failovers and approvals against the unpruned history. The random simulation ran 20,000
schedules with the shipped limits, and 20,000 with both limits set to 1. Two seeds failed in both runs, whatever
the limits. A later run of 20,000 other seeds with the shipped limits passed.

## Histories

A decoded event takes about 310 bytes in four allocations (estimated), and an encoded one 120. Sixteen decoded events
for each of 48,000 partitions would be 240 MB of heap, which the collector's target multiplies. So events stay encoded in
one byte slice, in the same stored format, and are decoded for `history`, `diagnose` and `report`.

A fixed count would take the long history from small clusters for no gain. The partitions share 80 MiB, between 1 and
32 KiB each: 14 events at 48,000 partitions, and about 270 up to 2,560.

Approvals are outside that budget. A partition keeps its newest 64, the newest whole. Beyond 16 KiB of keys and blocks,
the earlier ones keep the operator, time, token, evidence and decree range, and one key range that covers their blocks.

`State.Leaderships` keeps 16,384 entries. A revision of an older term cannot be checked, and counts as known.

## The Raft log and snapshots

The log was compacted at four times the snapshot's size, so it grew with the state. It is now compacted at the
snapshot's size, between 32 and 128 MiB. A snapshot is written frame by frame instead of from three whole copies in memory.

A snapshot has no size limit. The library's deadlines were a hidden one: below 1.6 MB/s for a snapshot, or with an entry
that takes 5 s, every attempt failed. A deadline now moves while the request is being sent.

## Measurements

48,000 partitions on 6 nodes and 3 members, on one 32-core machine with a load average of 70 to 120 from other work. A round
kills and starts all nodes. The histories are full after about five rounds. No client wrote, so the seals did not grow.

| Version | Snapshot | Peak memory: leader, followers | Restart until ready |
| --- | --- | --- | --- |
| Unbounded, 85 rounds | 672 MB | 17.5 GB, 15.3 GB | Not measured |
| 96 MiB of histories, collector at 300% | 105 MB | 1.2 to 1.9 GB | Not measured |
| The same, collector adapted to 256 MiB of garbage | 105 MB | 0.99 GB, 0.71 GB | Not measured |
| 80 MiB of histories, collector at 300% | 90 MB | 2.35 GB, 1.39 GB | Not measured |
| The same, collector adapted (chosen) | 89 MB | 0.89 GB, 0.68 GB | 1.5 to 1.7 s |

Bounding the state alone missed the 1 GB target: the collector's fixed percentage multiplied what was left.

The unbounded state, with a log of 1.6 GB, was then started with the bounds. It had a leader after 27 s and peaked at
11.5 GB, and the snapshot was 105 MB within 20 s. A member that had been down throughout received the old snapshot and caught up.

`BenchmarkRestoreAgedState` applies 1,000 failovers with writes to one partition and copies it 48,000 times: a snapshot of
94 MB, 117 MB of heap, restored in 0.41 s.
