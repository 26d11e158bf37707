# Write admission (rows 441 and 442)

**Problem.** The [backlog limit](bugs/row-440-timed-out-writes-starve-later-ones.md) had been [patched twice](bugs/backlog-limit-without-timeouts.md), and still had three bugs.
It counted writes, so 32 large ones starved a partition (row 441). One client's timeouts started it for all (row 442). And once an overload no longer dropped the mark holders,
0 of 3,200 simulated writes succeeded: a mark waits behind its holder's whole backlog, so commits come in bursts, which a decaying count cannot measure.

**Invariant.** Once a partition's standing wait has exceeded a write's timeout, that write is admitted only if the uncommitted bytes commit within a share of its own timeout.
`node/admission` replaces the limit.

- The standing wait is the least age of the oldest uncommitted write in 1.5 s, as in CoDel. A burst that drains starts no limit.
- The rate is the highest backlog per wait since then. A limit lowers later samples on a disk with a high latency, so a mean would collapse.
- The share starts at a half and grows by 1 a minute, until a commit is late again.
- A request carries its remaining timeout, because its `Deadline` is only that of one attempt.

**What the first version missed.**

- Two batches of large values were admitted before any standing wait showed, and took 26 s to drain. A partition now also refuses a write after nine tenths of its timeout without a commit.
- Two tests with 500 ms syncs failed without any limit. The log gave the rest of a batch that a segment's end had split its own frame, so later records and marks waited one more sync. They now share that frame.
  One seed still needed eight syncs, two of them for confirmed decree limits. So a batch now skips up to the last quarter of a segment instead of being split.
- The router resent refused values with its usual short backoff, over the same slow link. It now waits a quarter of the timeout, at most 1 s.

**Rejected, not built.** An unconditional limit: under light load the measured rate is that of the clients, so it would refuse every burst.

**Measured** on three real nodes, on a busy machine. Each of the first four rows has one run of each version, and two of the new one where it has two figures.

| Case | 56ceeca | Now |
| --- | --- | --- |
| 950 ms disks, 180 writes/s with a timeout of 1 s: timeouts among another client's 680 writes with 5 s | 37 | 0 |
| 16 KiB values for 60 s, links of 1 MB/s: acknowledged of 12,000 | 401 | 671, and 509 without the longer backoff |
| The same, disks of 1.5 MB/s | 85 | 144, 87, without the longer backoff |
| Disks of 8 MB/s, of 24,000 | 3,013 | 3,215, 4,890, without the longer backoff |
| No fault, bursts at 20,000 writes/s: p99 in ms of three alternating runs, no error | 169, 81, 76 | 197, 72, 153 |
| 600 values of 64 KiB a second | 71, 20, 100 | 23, 117, 46 |
| 400,000 writes/s | 815, 336, 905 | 418, 446, 872 |

With the first version and the shared frame, `TestTimedOutWritesDoNotStarveLaterOnes` got 318 to 535 of its 3,200 writes over four seeds, with marks.

**Left open (row 441; [since narrowed](#the-backlog-of-a-slow-log)).** The three cases of 16 KiB still had long periods without a success. The likely causes, by reading, are outside admission. A commit waits for the zeroing of two spare segments of up to
8 MiB, table writes share the disk's queue, and refused values cross the slow link before the node can refuse them.

**A further cause, closed.** The simulation had the symptom although its clients do not use the slow links: the partition reopened about every 3 s, without a commit.
The first guess was that a whole window in one message outlasts the stall timeout. Messages of 32 KiB alone still left 0 of 128 writes acknowledged, because the primary's echoes
queue behind its entries, so its backups reported it as unreachable. Received entries now end a peer's silence, as acknowledgements do. With both changes, three seeds acknowledge 22 to 51.

Real processes gained nothing. Offered 200 values of 16 KiB a second for 40 s, three nodes acknowledged 20 to 25 a second over links of 1 MB/s, before and after, and at most 6 with
disks of 1.5 MB/s (one run each, on a busy machine).

## The backlog of a slow log

**Cause of row 441.** A partition's limit needs a standing wait above the timeout, so for the first 4 s a node admitted everything. A new segment has four times the largest batch,
up to 8 MiB, and takes turns with the commits at the disk. So one large batch made the next commit wait for seconds, which made the next batch larger. The backups then counted as
stalled, and the fences waited behind the same backlog: no write succeeded for 40 s.

**Fix.** `admission.LogLimit` bounds the bytes that await a node's log, over all partitions and roles. It applies only after a commit of 250 ms, or once the running one has used an eighth of the timeout, and never to the first 256 KiB.

Three nodes with disks of 1.5 MB/s are offered 200 values of 16 KiB a second. They can log 45, since a young log writes each segment twice. Each row has one to four runs on a busy machine, with 3 and 48 partitions.

| Backlog that is admitted | Writes/s after the first 18 s | Seconds in a row without a success, then |
| --- | --- | --- |
| Any | 0 | All |
| A quarter of the timeout at the measured rate | 20 to 23 | 7 |
| An eighth | 27 to 42 | 0 to 6 |
| A quarter, at least 512 KiB, and no more than that without a spare segment | 21 to 32 | 5 to 10 |
| **An eighth, at least 256 KiB, and no more than that without a spare** | 40 | 0 |

With 3,200 values of 1 KiB a second, the same disks went from 0 to 576 writes/s (one run each). The first 7 s of an overload still have few successes.

**Cost.** A disk whose every commit takes over a sixteenth of the timeout stays at 256 KiB for two commits. A stall of over an eighth of the timeout refuses writes, which the router repeats up to 1 s later.

**Links.** Over links of 1 MB/s the same load gets 26 to 34 writes/s, with and without this change: the offered values alone fill each link. A commit there waits for a whole window of entries,
because the confirmations of marks queue behind it. A window for backups that followed the link's round trip (96d968b5, reverted) lost: `TestLargeWritesDoNotStarveLaterOnesOnSlowLinks` got 0 to 22 writes
over 30 seeds, instead of 18 to 50. That test is close to an edge: two more bytes in each replication message gave 5 or 6 writes in five seeds.

**What remains of row 441.** The row was deleted with this fix, and its test then required 10 writes/s instead of 20. An independent check restored both. In 11 runs on a busy machine, the disks
acknowledged 1 to 11 writes/s in the first 10 s, with 5 to 12 s in a row without a success, and 28 to 45 in the next 8 s. Two of three runs of 70 s had later gaps of 4 to 7 s. Over links of 1 MB/s,
one run had almost no success from the 5th to the 18th second.

## Endless reopening on a slow link (row 1030, [since fixed](bugs/row-1030-reopening-on-a-slow-link.md))

**Found by** examining why `TestLargeWritesDoNotStarveLaterOnesOnSlowLinks` is close to an edge. With eight batches instead of six, 16 of 60 simulated runs reopened the partition,
and most of those acknowledged nothing afterwards. The weakness is the product's:

1. With equally slow links only the primary has two long round trips, so the detector blames it. The exemption of a busy node starts at 512 KiB/s. The new primary has no admission history, and fills its window.
2. The backup then seems stalled, presumably because the confirmations of its marks queue behind those entries. The partition reopens.
3. Each new ballot sends another window, behind the entries that the backup will now ignore.

**Tried and reverted:** a window of one `Prepare` until the backup has received an entry of the new ballot (the commit "Start each ballot's window with one Prepare"). It removes step 3. Of three seeds that starved, one recovered;
the others repeated step 2 whenever the window had opened. A fix needs a window that follows the link's rate, or marks that overtake entries.

The onset of row 441 does not show in every run of real processes, so `TestOnsetOfAnOverloadOnSlowLinks` requires it in the simulation, for links.

**The test of slow disks** required 20 writes/s from the 10th to the 30th second, although the gaps of row 441 recur. One run on overloaded cores had 9, with two gaps of about 7 s.
One of them was a single sync of 6.7 s, which fits the creation of a segment of 8 MiB. Smaller segments were not tried, because the spares are also the reserve of a full disk.
A version with 70 s of overload that took its best 20 s (3cb42c58) was weaker, and was withdrawn. Twelve runs of it had 34 to 51 writes/s in every window, and two runs without `LogLimit` had 0.
It then excused gaps of up to 15 s in all. Since [their cause was removed](bugs/row-2003-commit-waits-for-spares.md), it has its original check again.
