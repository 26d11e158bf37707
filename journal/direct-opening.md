# Opening without assembly

**Problem.** At 877d2b1 a recovery took two Raft entries after the registration, and three group commits: for the promise, the
assembly and the first write. In `bench/outage.yaml` all but 20 to 40 of 34,000 partitions have two copies at the recovery point,
so their assembly copies nothing.

**Choice.** A copy whose evidence holds the point joins the write set at once, and one record seals and opens. The Spin model came
first, and has four guards for it. The least obvious is the renewal barrier: a silent primary's lease can be over when the record
is proposed, and be renewed before it commits. A seal used to cover that by recording the primary as a lease holder.

- A promise is no longer synced. A later run has no role until a new epoch, which voids the evidence.
- A new member stores its verified tail ahead of its first entry. If it crashes before that sync and every other member is lost,
  it is a lone unverified witness, as it would have been had they failed a moment earlier.
- An unverified copy that is no witness is still assembled, so a member that never lost power has a verified tail.

**Not built.** Opening with a backup that lacks a few entries would remove the slow path, which sets the time to writable. It
breaks I2: a recorded member would lack committed writes.

**Gain by itself**, three alternating runs on 32 idle cores:

| | 877d2b1 | With direct openings |
| --- | --- | --- |
| Median partition, s | 1.46, 1.43, 1.24 | 1.12, 1.06, 1.30 |
| p99, s | 2.00, 1.88, 1.80 | 1.63, 1.42, 1.50 |
| Last partition, s | 2.17, 1.97, 1.95 | 2.53, 2.23, 2.34 |
| Three copies, s | 4.18, 3.63, 3.50 | 8.30, 2.78, 2.59 |

The guess that this alone would halve the time was wrong. The few assemblies now ran beside everyone else's first writes and third
copies, and finished later than before. `mass-recovery.md` continues from here.

## Third copies

Three copies then took 7 to 9 s. Counts that the leader printed every 300 ms, and its CPU profile, showed three causes:

1. **Openings with two members.** The nodes register over 0.6 to 1 s, and a partition opened with its second. That left 25,000 to
   37,000 partitions degraded instead of 13,000, each at the cost of two more records.
2. **Admission.** The third copy of a partition that was empty at the outage has no entries. After the first write it counted as a
   whole copy, so up to 14,500 waited in the rebuild's queue, which took 4 s to drain.
3. **Searches for mark holders** took 0.6 s of the leader's event loop, although `mark_holders` was 0.

One run each, with a lease of 1.5 s and no remote marks. The variants were switches in a build that was not kept.

| Variant | Most degraded | Most queued | Median partition, s | Writable, s | Three copies, s |
| --- | --- | --- | --- | --- | --- |
| Unchanged, with the profiler | 25,440 | 10,601 | 1.65 | 2.24 | 6.88 |
| A: two copies wait for the third while nodes return | 14,418 | 737 | 1.43 | 2.00 | 5.00 |
| B: learners at the opening, and once fewer than 256 partitions advance | 37,005 | 14,516 | 1.12 | 2.69 | 6.25 |
| A and B | 14,009 | 1,010 | 1.37 | 2.36 | 4.09 |
| A, and learners are never deferred | 12,630 | 21 | 1.75 | 2.54 | 3.84 |

Earlier learners delay the last assemblies, so the deferral stays. e342c32 has A, skips the searches, and exempts from admission a
partition of at most 16 KiB that was empty at its seal. In A, the queued copies were the last second. The parts were not timed one by one.

Alternately, on a host that withheld 5 to 14 CPU-seconds from each drill:

| | 877d2b1 | e342c32, with 877d2b1's settings | e342c32, defaults |
| --- | --- | --- | --- |
| Median partition, s | 1.93, 1.26, 1.81 | 1.85, 1.49, 1.74 | 1.88, 1.71, 1.89 |
| Writable, s | 2.85, 1.94, 2.58 | 2.63, 1.93, 2.26 | 2.48, 2.29, 2.44 |
| Three copies, s | 5.38, 3.85, 4.62 | 5.24, 4.43, 5.00 | 5.41, 5.13, 5.24 |
| `bench/waves.yaml`, one run: p99, writable and three copies, s | 1.73, 2.51, 4.30 | | 1.17, 2.06, 5.95 |

Three copies now take 1.08 times as long as at 877d2b1, instead of 2.35 times. The time to writable is 0.87 times that of 877d2b1,
and was 0.79 times before. Three runs cannot tell whether the wait costs that difference. The defaults were slower than the former
settings in five of six pairs, for a cause that was not found. In waves, three copies still return later than at 877d2b1.

## Evidence that was not durable

A node whose disk is full or stalled answers a fence at once. Its evidence left out the entries in flight, but not a checkpoint that it
had just fetched, whose state record was in flight too. A random schedule made such a learner a member (I2). The floor would have kept
a later crash from losing a write unnoticed, but the write set had one copy less than it claimed. Evidence now has `IsUnprepared`.
