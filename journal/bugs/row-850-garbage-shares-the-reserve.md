# Garbage shares the reserve (row 850)

**Problem.** After the loss of one of ten nodes that were 75% full, `bench/node-loss.sh 12 30` refused 17 to 62% of its writes with `READONLY`. The
[first attempts](row-750-garbage-reaches-the-reserve.md) made merges faster, and the rebuild then did not finish.

## Roofline

A full merge at a garbage share g writes 1/g bytes for each byte that it frees. Staggered merges leave g/2 on average, and the control keeps that near half of the room for garbage.
Each node gains 2.2 MB/s of garbage, whatever its size. Calculated:

| Live data is 83% of the disk | Room for garbage | Amplification | Merges of each node's primaries |
| --- | --- | --- | --- |
| The benchmark, above the reserve | 3% | 33 | 24 MB/s, where one merge at a time reached 12 |
| With half of the reserve | 8.7% | 11 | 8 MB/s |
| A node of 4 TB, above the reserve | 6.7% | 15 | 11 MB/s |
| With half of the reserve | 13% | 8 | 6 MB/s |

So the accounting was at fault, and not the speed. An eighth of the tables stayed empty for deletes, and garbage, which a merge frees without any delete, counted like live data.

## Invariant

A node is full if the space that would be free after its merges is below the reserve. What merges will free may occupy at most half of the reserve, and none of what a step needs. Refusal, the weight
of garbage and the admission of copies all use this measure. The bound also limits the harm of a wrong estimate. Below 128 MiB of tables, garbage gets no part of the reserve.

Only a primary samples its garbage. It sends the live size with its offers, in a field that 56ceeca already has. Sampling on every copy would have tripled the reads, and was not built.

## What it took

The changes of the first row were not measured apart. Each has a test that fails without it.

| Change | Result |
| --- | --- |
| Garbage counts as free. Arriving copies lower the slack. The floor of shipping follows the merge rate. A running copy keeps its pin until a disk is full | No failed write in one run on a busy machine, against 17% after the rebuild |
| The benchmark began without garbage, which no real cluster does. With 40 s of overwrites before the loss, the leader also counts garbage as free | Two runs on idle cores: no failed write, but no rebuild finished within 35 s, and none of 5ca4d110 either. A repetition showed that the targets had no room |
| The estimate was 60 MB of 80, since it is repeated only after 2.8% of growth. Flushes since the last one now count as garbage, and the headroom is a share of the live data | The estimate is within 15% of the newer runs. On a busy machine, 8 of 120 copies still had no room |
| The output of merges lowered the slack, a backup's highest level holds for a minute, and so merges made further merges due. The slack now omits that output | Before it, on five cores, merges stayed unpaced down to 3% of garbage, and a fifth of the writes got `TRYAGAIN` from the overload. Not repeated on five cores |

The last 8 copies are a limit of the scale. The benchmark's log takes 1.6% of a disk and its largest copy 0.6%, so a node with 134 copies exceeds the [85%](../headroom-of-targets.md) once its log has grown. With `DISK_PERCENT=74` all fit.
A headroom of a seventh would admit them, but fills some nodes of a large cluster to 87%, and was not kept. [The figures](../../docs/performance.md#almost-full-disks) have both cases.

## Learners

The suspicion that a learner never catches up on a disk over 75% full was partly right, by reading. While any other copy was being fetched, a catch-up needed a third of the tables free, so it waited for the end of the rebuild.
The margin now follows the size of the fetches. And from a weight of 8 a merge ended the pin of a running copy, which then started again.

**Costs.** Inserts that have not been sampled count as garbage, so a filling node refuses values up to about 2% later (calculated). While garbage is in the reserve, half of it is free for deletes until merges have run.

## Confirmation on real processes

A later check ran `bench/node-loss.sh 4 30 RATE`, a third of the size above, on 32 cores with 60 to 150 runnable threads. Each row is one run.

| Build | Disks | Writes a second | Three copies within | Failed writes |
| --- | --- | --- | --- | --- |
| 76fac1a5 | 73% | 7,500 | 133 s | None for 30 s, then 6 to 90%, mostly `READONLY`, also after the rebuild |
| With the reserve in the admission of copies | 66% | 3,000 | 110 s | 0 |
| The same | 73% | 3,000 | Not within 300 s | None for 100 s, then up to 57% in single periods of 5 s |
| With room for the log too ([row 2417](row-2417-third-copies-take-the-reserve.md)) | 73% | 3,000 | 23 s | 0 |

So the fix of this row was incomplete on disks of 500 MB: the leader admitted copies into the reserve. The last run had a less busy machine than the others. The size of 12 MB was not repeated.

**`READONLY` for a second after a power cut** has another cause. Five nodes of 150 MB with about 6 MB above their reserves refused up to 6% of the writes in the 5 s after 3 of 4 cuts. With 10 MB more, 4 of 4 cuts refused none.
A trace showed up to 14 MB of tables outside the checkpoints two seconds after the start, from a burst of merges that left less garbage than usual. The disk is then really in its reserve, so that refusal stays.
