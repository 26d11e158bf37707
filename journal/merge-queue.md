# Merges are queued, and paced by the write rate

## Problem

Evenly loaded partitions became due for a full merge together, and no merge waited. Write amplification at 10 GB was 10.4 (modelled).

**Roofline.** A full merge after a share s of new data costs 1/s. With 12 newer runs and flushes of 400 kB, the best schedule of tiers writes
each byte about 5 times. So 8 needs s of a third or more, which fits in the former peak space only if the partitions are staggered.

## Tiers

Modelled on the sizes of one partition of 10 GB with uniform overwrites, instant merges and at most 13 runs:

| Policy | Amplification at s = 25%; 40% | Mean runs at 40% |
| --- | --- | --- |
| Before: five similar runs, or fewer above the bound | 10.3; 9.5 | 11.1 |
| The same with eight | 10.1; 9.1 | 11.4 |
| Only above the bound: the newest runs, up to one that exceeds c times their sum; c = 1 | 8.6; 7.6 | 11.1 |
| The same with c = 1.2, which shows that it depends on exactly equal flushes | 10.1; 8.9 | 9.4 |
| The runs whose sizes have the highest entropy | 9.3; 8.4 | 10.0 |
| **The runs with the highest size over their largest, from 8** | 9.0; 7.9 | 10.3 |
| The same with 16 runs | 8.7; 7.5 | 12.0 |

Larger flushes were not tried, since the replay time bounds the memory table.

## Queue

Full merges run two at a time, at twice the write rate. Partitions that are due together finish one after the other, and stay that far apart.
`BenchmarkMergeModel` runs the product's policy and queue on the sizes of 120 primaries. It omits the tables' metadata.

| Modelled | Amplification | Peak over mean | Peak space over live data | Runs: mean; most |
| --- | --- | --- | --- | --- |
| Width 6 | 8.7 | 1.04 | 1.28 | 10.8; 21 |
| **Width 8, and the inputs of a running merge count as one run** | 7.8 | 1.28 | 1.28 | 10.9; 29 |

With 32 primaries, the width alone changed nothing (9.2), and the count alone gave 8.0.

Real processes, one run each on an overloaded machine, so no latency is given:

| | Before | Queue |
| --- | --- | --- |
| `bench/merge-cycles.sh 8 120 3 25000` on tmpfs, at width 6: amplification; peak over mean | 4.1; 1.9 | 3.1; 1.1 |
| `bench/bulk-load.sh 24 1700 100`: peak of the tables over the acknowledged MB | 1,472 / 1,224 | 1,133 / 1,016 |
| The setup of `DISK_PERCENT=75 bench/merge-cycles.sh 20 36 1 15000`, for 50 s: failed writes | 13% | 16% |

The bulk load that took four times its size was [the fault layer](bugs/suspected-bugs-with-other-causes.md).

Those failures are [row 750](bugs/row-750-garbage-reaches-the-reserve.md).

**Missed: peak over mean** is 2.3 in `bench/merge-cycles.sh 3 360 2`. Flushes merge partitions of at most 4 MiB themselves, outside the queue, so that run says little about it.
With partitions of 6 MB, which the queue merges, the first cycle has 1.4 (`6 120 2 25000`), although all start with the same garbage. Leaving partitions above 1 MiB to the queue gave 1.9 in the first cycle of
`3 360 2`, in one run without a control, and was not kept.

## A step that holds all newer runs

The new timing made `TestExpiriesFreeAFullCluster` fail: all new keys lay in one step, and no backup had room for it and an equal margin. The first guess was
ascending keys, so steps beyond the oldest run are now bounded. That did not help, since the keys lay in the middle. The margin is now at most what the reserve
holds for it, and later flushes restart a merge at any oversized step that a full backup has not fetched. Such a step in the middle is still unbounded.

## Merges in the node's budget

Merges take steps of 256 KiB with an iterator that stays open, and yield to a rebuild and to the write latency, down to a quarter of their rate. That was first reverted (cab9f365), because
`TestDivergingCopyLeavesTheSpaceToFinish` failed. The queue's figures for the bulk load and for 75% include it.

**Wrong guesses:** a priority inversion, and a stale pause in the pacer. The new timing only exposed a gap in the learner's check of space. It asked for a merge only if the checkpoint exceeded twice the
estimated live data. It had stored 20.1 MB while estimates of the live data were 10.3 to 11.5 MB, and then had 8.2 MB free for a merged partition of 9.2. The bound is now 1.5 times, which is the most that an unpinned checkpoint takes.
