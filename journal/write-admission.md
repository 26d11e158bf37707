# Write admission (rows 441 and 442)

**Problem.** The [backlog limit](row-440-timed-out-writes-starve-later-ones.md) had been [patched twice](backlog-limit-without-timeouts.md), and still had three bugs.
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

**Open (row 441).** The three cases of 16 KiB still have long periods without a success. The likely causes, by reading, are outside admission. A commit waits for the zeroing of two spare segments of up to
8 MiB, table writes share the disk's queue, and refused values cross the slow link before the node can refuse them.

`TestLargeWritesStarveLaterOnesOnSlowLinks` shows the symptom in the simulation, whose clients do not use the slow links, so there is a further cause. In one traced run at twice the links'
bandwidth of 80 KiB/s, the primary admitted writes for 10 s and refused them for 12 s. It then lost its backups, and reopened the partition about every 3 s with one backup.
In another, the committed point stayed at one decree through every reopening. The likely cause is that the 64 uncommitted entries take longer than the stall timeout to reach a backup.
