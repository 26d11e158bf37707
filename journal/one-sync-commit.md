# One sync for each commit, and marks after it

**Problem.** A record was prepared by a second sync, which stored its identifiers again. A mark holder needed both too, so a write waited
for three syncs in series. The second sync only told a torn frame from one with a bad sector.

**Roofline.** A mark cannot prove a frame before that frame is durable, so two syncs stay in series. A busy log adds half a sync of waiting to each.

## The rule

Segments are preallocated with checksummed blanks instead of zeros. A torn write leaves a blank, or a sector of the file's earlier use, and damage
does not. So a frame and its copy share one sync. Earlier releases take a blank for an earlier use, so there is no new format version.
The shared sync waits for cluster version 4. It first had no gate, and a rollback to 56ceeca after a torn power cut then needed approvals, since that release lacks the rule.

| Option, in `spec/frames.pml` | Result |
| --- | --- |
| Identifiers with the frame, over zeros | An honest tear looks like damage, and needs an approval (`BLANK_MEANS_TORN`) |
| The same, but a bad sector counts as torn | Loses a committed write (`BAD_IS_NOT_BLANK`) |
| Identifiers later, and not awaited | Loses a committed write (`AWAIT_COPY`) |
| **Identifiers with the frame, over blanks; marks after the sync** | Safe, and no honest power cut needs an approval |
| Marks that leave with their frame | Safe if they name the last synced frame and the partitions. A lone witness then cannot prove the partitions of a torn frame: its disk and its holders are in the same state as after a lie (`MARK_FOLLOWS_FRAME`) |

**Costs.** A device that tears within 4 KiB makes a torn frame look like damage, which can cost an approval but no write. A synced sector of the last frame that
reverts to its earlier content was damage, and now shortens the log. The fault model counts that as a lie, and `--trust-fsync` rules it out.

## Measurements

`bench/requests.sh`, Go client, TLS, marks, unpaced syncs, on an idle 32-core virtual machine. Ranges cover three runs of 3 s, which is too short for a merge.

| Write p50 / p99 in ms, and CPU in µs | 3 nodes, 7,000 writes/s | 24 nodes, 54,000 writes/s |
| --- | --- | --- |
| Two syncs for each commit (08cb2a26, with an older event loop) | 4.6-5.6 / 7.7-9.7, 348-353 | 18-30 / 31-54, 250-290 |
| **One sync** | 3.5-3.8 / 6.5-8.6, 356-360 | 20-27 / 40-56, 270-286 |
| With early marks (dc060084, reverted) | 2.4-3.0 / 4.8-6.2, 378-389 | 22-25 / 50-55, 294-302 |
| With AIO from the log's thread (999734b1, reverted) | 3.5-3.9 / 7.2-7.7, 322-336 | Not run |
| With AIO from the event loop (the same commit) | 3.3-3.7 / 6.3-7.2, 270-285 | 16-20 / 31-38, 247-260 |

No variant meets the goals of 2 ms on 3 nodes and 6 / 12 ms on 24. On 24 nodes the number of syncs in series makes no measurable difference. The cause was [waiting for cores](write-latency.md).

**Early marks lost.** The experiment has their messages, without the list of partitions and its rule, so its latency is their best case. They gain a quarter on 3 nodes and nothing on 24.
After a torn power cut of 20 local nodes at 20,000 offered writes/s, with five of ten racks back, 4 to 6 of the 10 logs ended below an early mark, by 4 to 98 records. Those records
belong to the busiest partitions. With marks after the sync no log did, and 2,160 of 2,400 partitions served, in three runs each.

**AIO lost**, although it saves a quarter of the CPU time on 3 nodes, and of the latency on 24. On a frozen ext4 or XFS, `io_submit` blocked until the thaw, even with `RWF_NOWAIT`. That would stop
heartbeats and reads. XFS also refused all 201 writes with that flag. And an AIO context delayed the exit of its process by about 60 ms, which a failover would wait for.

## What a mark carries

A grant and an LSN, as before. To bound the last decree of a partition without a copy, it would also carry the partition, ballot and last decree of each
partition in its frame. The estimate is 20 bytes each, or 135 kB/s to each holder at 54,000 writes/s on 24 nodes, and no further sync. That is neither built nor modelled.

## What the change exposed

- The slow-disk rule timed the remainder of a commit from a tick. With one sync that fell below 50 ms on a disk of 100 ms, so it now takes the whole commit.
- A repair gave up on a holder that had returned since its last probe, and a read answered `DAMAGED`. A write set that grows now restarts those probes.
