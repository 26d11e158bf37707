# A replay decodes only the entries that survive it

**Problem.** A full log took 2.1 to 3.1 s on one core, on the critical path of every mass recovery. `BenchmarkReplay` showed why: 512 MiB of log allocated 1.3 GB. Each frame got a new
buffer, each entry was decoded and copied again, and the slices of 360 replicas grew and were cloned at each checkpoint. Page faults were 28%, and decoding 17%. Yet three quarters of those entries are released by a later checkpoint.

**Limit.** Copying 512 MiB from the page cache and hashing it takes about 0.15 s, and the 100 MB that survive need fresh pages: about 0.3 s in all, estimated.

**Design** (2eabaf97). An entry that extends its replica's log is copied, undecoded, to that replica's queue of 32 KiB chunks. A checkpoint returns the covered chunks to a pool. Survivors are decoded once, replica by replica,
and keep the chunk's memory. Any record whose effect depends on the entries empties the queue first. The scan reuses one buffer for each file in flight. The shards and batches of the threaded replay are gone: 180 lines became 300.

| Step, on a loaded machine; 256 records a frame | CPU time, s | Allocated, MB |
| --- | --- | --- |
| Before | 3.1 | 1,290 |
| Queues and reused buffers, not measured apart | 1.07 | 170 |

Entry headers then lost the first pass of `Decode`, which was 11% of that profile. [Performance](../docs/performance.md#replay) has the quiet runs: 1.5 s became 0.66.

| Option, on paper | Why it lost |
| --- | --- |
| Only a faster decoder and reused slices | About half of the gain: every entry still touches three cold cache lines |
| Two passes, the first for the checkpoints | It reads half of the log twice, and the second read can differ from the verified one |
| Keep the whole log, and apply it backwards | A page fault for each sector |

**Costs.** A replayed entry pins its header too, about a third more memory until the next checkpoint. With an archive or a feed consumer, the released entries may be needed, so all are decoded: 0.91 s, which misses the goal of 0.7.
The removal record that would tell comes after the checkpoint. Holding the covered chunks until that record is the next step.

**Nearly empty logs are slower.** When 250 local nodes start at once, the median replay took 127 to 270 ms in six runs, against 79 to 116 with e2314da2. The time to writable still fell.
My guess was the 32 KiB chunk of each idle replica. A first chunk of 1 KiB (cbadd3c6, reverted) changed nothing, so the cause is unknown.

**A find.** The property test against a replay of every record differed at first. The reference was wrong: after a checkpoint that moves backwards, which only a lost truncation produces, `countThrough` assumed consecutive decrees.
