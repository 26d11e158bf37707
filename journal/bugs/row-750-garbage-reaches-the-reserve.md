# Garbage reached the reserve before a merge was due (row 750)

**Found by** `DISK_PERCENT=75 bench/merge-cycles.sh 20 36 1 15000`, in which 8 to 21% of the writes failed. The benchmark did not print their status. It was `READONLY`:
two nodes had reached their reserve.

**Wrong guess:** the error of the garbage estimate, and the limit on writes. That limit never applied.

## Roofline

A node refuses values below a reserve of an eighth of its tables. Call the free space above it the slack. With live data at 75% of a large disk, garbage may reach 18% of the live data.
At 83%, after the loss of a tenth of the nodes, it may reach 6.7%. The log and the fixed part of the reserve leave 10% and 4% in the benchmarks. A full merge at a garbage share g writes 1/g bytes
for each byte that it frees, so little slack costs traffic, and no policy avoids that.

## Causes

| Cause | Change | Effect by itself |
| --- | --- | --- |
| A merge was due at 9% of garbage, and writes were limited at 12.5%, whatever the slack | The weight of garbage rises from 3 as the slack falls, and the rate of full merges with it. A backup sends its level | From 21% of failed writes to 0 and 0.4% (busy machine) |
| The output of running merges counted against the reserve that exists for it | Tables that are in no checkpoint count as free, up to half of that reserve | `TestOverwritesNeverReachTheReserve` fails without it |
| Writes were not limited for a minute after a refusal, nor between the steps of a merge, and their burst was 8 MiB | They are, until 2 s after a merge's last progress, with 1 MiB | Before it, 1.7% failed on an overloaded machine |
| An absent copy's pin held until the newer runs had 25%. An almost full cluster stayed read-only until the node returned | A pin ends at a weight of 8, once that makes a merge due | `TestPinOfAnAbsentCopyDoesNotKeepAClusterFull` |
| With a highest weight of 8, a node at 83% reached its reserve. It then needed 3.1% more to accept values, and had less garbage than the 3.5% that makes a merge due | The highest weight is 16, and a large node needs 0.8% more | Before it, `bench/node-loss.sh 12` failed 91% of its writes after the rebuild |

Random overwrites do not isolate the weight or a backup's level: with 32 samples a partition, noise starts merges early enough. `TestSpaceLevelOfABackupMakesAMergeDue` overwrites adjacent keys, for which the estimate is exact.

The last was found only by real processes. The test of [the targets' headroom](../headroom-of-targets.md) has no writes, so it had shown that the copies fit, and not that the cluster then works.

## The loss of a tenth of the nodes (row 850, [since fixed](row-850-garbage-shares-the-reserve.md))

With all of these changes, `bench/node-loss.sh 12` still refuses writes, and most of them after the rebuild. A line each second with every node's slack, backlog and
merge progress showed four causes. The nine nodes have 3% of slack without garbage, and each gains 2.2 MB/s of garbage. So each primary must merge 24 MB/s, and each node must fetch twice that.

1. **Merges reach 12 MB/s**, even where their rate is unlimited. Where space is low a node runs one at a time, and holds that turn until the followers have the output.
   They fetch it under the latency limit, whose floor is a constant 32 MiB/s. On an overloaded machine, a merge ended only every 10 s. This is the main cause.
2. The slack omits the copies that a node has yet to receive. They arrived on top of 5% of garbage, and left a node 50 MB below its reserve. `TestIncomingCopiesRaiseTheSpaceLevel` marks this.
3. The limit on writes ends 2 s after a merge has written its output, and so is off while the followers fetch it.
4. An estimate has 96 samples, and a merge is due at two of them. The partitions with high estimates merge first, so the sum of the others was half of the real garbage.

| Variant, one run each | Machine | Three copies | Failed writes after the rebuild |
| --- | --- | --- | --- |
| Unchanged | Idle; busy | 19 s; 46 s | 62%; 51% |
| Changes for 2 and 3, unpaced shipping from the limit on writes, and the turn for the most garbage | Idle | 19 s | 41% |
| The same, with four times the samples, and a running merge's output counted as free (two runs) | Idle | 20 s; 39 s | 50%; 64% |
| Unpaced shipping once the backlog raises the rate (7b4699d9, reverted) | Busy | Not within 95 s | 4% of all |
| The same, but not during a rebuild (8c7c07f9, reverted) | Idle; busy | 31 s; not within 120 s | 0; none after the first 45 s |

So cause 1 decides, and its change lost because the rebuild did not finish in two of three runs. In the one that was traced, one node kept ten learners for 80 s, and fetched one at a time.
The likely cause is untested: a learner that misses a merge fetches the whole partition again, each partition merged about every 15 s, and `HasSpaceForCatchUp` admits one such
fetch on a disk that is over 75% full. Third copies matter more than refused writes, so that must be solved first.

## Options that lost

| Option | Verdict |
| --- | --- |
| Tolerate a dip into the reserve for some seconds | Not built. A disk that really fills would overshoot, and lack the space to merge |
| Answer `TRYAGAIN` instead of `READONLY` while a merge runs | Not built. It hides the symptom, and a full cluster would alternate between the two |
| A smaller reserve | Not built. The deletes of all keys must fit in it |
| A weight of 8 and no rate limit for the minute after a refusal, as before | Amplification 22 to 28 where the slack allowed less. That minute is now paced |

**Cost.** [The figures](../../docs/performance.md#almost-full-disks) show the traffic. Small partitions merge earlier than their weight asks, because the first of many noisy estimates that exceeds the threshold starts the merge.
