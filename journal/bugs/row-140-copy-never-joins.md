# A third copy never joins with 30 ms of disk latency (row 140)

**Found by** the promise check (`wiped_backup_during_merges`).

**Causes.** The first guess, that each fetch outlasts the flush interval, was one of three. Each alone keeps a copy out for good.

| Cause | Fix | Test that fails without it |
| --- | --- | --- |
| A flush released the entries after a checkpoint before the learner had fetched it | From its second fetch on, the primary retains them | `TestCopyJoinsUnderWritesDespiteDiskLatency` |
| A learner got 16 KiB of entries for each sync, which is less than was written meanwhile | It also gets twice the new writes | The same |
| It had to lag by less than 16 KiB to join | One round trip of under a second suffices | `TestCopyOnASlowerDiskJoinsUnderWrites` |

The bug also showed with the default memory table, and raised no alarm. Real processes, with 12 MB, about 1.1 MB/s of writes, a rate of 3 MB/s
and 30 ms on every disk; one run each, on a busy machine:

| Memory table | Before | After |
| --- | --- | --- |
| 512 KiB | Degraded after 60 s and 143 MB | Healthy after 11 s and 38 MB |
| Default | Degraded after 60 s and 34 MB | Healthy after 15 s and 35 MB |

The first case, with 30 ms from the wipe until its scrub has ended, passes in both modes. With the latency left on, a final `SCAN` timed out in one of two runs.

**What failed.** Sending only the new writes and one window for each round trip converged, but removed about 0.1 MB of lag a second.
Delaying the primary's flush was rejected unbuilt, because that ends in refused writes.

**Cost.** Up to 64 MiB of memory on a node. A learner's entries may use twice its partition's write rate beyond the budget, and the tables of the
retained entries are fetched like those of a catch-up.
