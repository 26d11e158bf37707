# Exactly-once writes

## Problem

A write in flight to a failed primary ended as `UNKNOWN`, and could take effect 45 s later, over a newer write
(incident 56). Retrying needs three things: an identifier, a way to stop the earlier attempts, and a memory of results
that survives checkpoints without making them large.

## Stopping earlier attempts

| Option | Why not, or why |
| --- | --- |
| A deadline alone | A proof of absence must wait for the deadline, so a lone reader could not answer `READONLY` for seconds |
| One deadline at the request's timeout | A cancelled context or `Close` would block for the whole timeout, which may be an hour |
| **A ballot and a short deadline in each attempt** | Chosen. A server of a later ballot holds the final history of that attempt, so it proves absence at once and without a lease |

Within one ballot, the primary remembers the newest request ID of each retried write for 8 to 16 s, and refuses older
ones. That set is separate from the receipts, because a checkpoint may drop a receipt while the first attempt is still in
a dead connection's buffer.

A fixed 1 s deadline would never let a write through a link with a longer queue. So the deadline grows with the bytes in
flight, and a late arrival lengthens the deadlines for that node and shrinks the overload window. Goodput with 100 kB values
at twice the capacity of 2 MB/s links, for 8 s, one to five runs each:

| Variant | Writes/s |
| --- | --- |
| 96aa0f9 | 14 to 15 |
| The deadline doubles for each late write | 11 |
| It grows with the bytes in flight; no write after 100 ms of silence | 9 to 12 |
| The same, without the pause after silence | 15 to 16 |
| The allowed silence grows with the bytes in flight too (chosen) | 15 to 17 |

Values that were sent twice were the first suspect. The pause cost more.

Every response carries the node's clock. The router's lower bound loses 2% of the time since the last reading, so a
reading older than a second is renewed first.

## Remembering results

These sizes are modelled, not measured.

| Option | Cost |
| --- | --- |
| Each manifest lists the identifiers of the last 5 s | About 60 B for each write and replica at the peak rate, 6% of the disk traffic. One partition at 100,000 writes/s needs 4.5 MB, above the manifest's limit |
| Entries stay in memory for 5 s after their flush | Several times the memory table, and nothing for a member that joins through a checkpoint |
| **Each entry names its writer's oldest pending request** | Chosen. A manifest keeps about one receipt for each writer of the last minute |

The watermark is for each partition, so one stuck partition holds back no other. When receipts are dropped for their age
or number, the table records a horizon, and a retry at or below it is undecidable instead of absent. The horizon is a
(ballot, primary's time) pair. Local timestamps were the first plan: they cannot tell how long a restarted node was off,
so every write older than the retention would have been undecidable after an outage.

An approval raises the horizon too. The lost write may have been read, so it is not absent, and applying it again would
make it visible twice.

`DEL` used to look up its result after the commit. A successor that has flushed the entry cannot repeat that, so the
result is now decided before the decree and stored in the entry. A `DEL` of a damaged key therefore answers `DAMAGED`,
where it used to delete the key and answer `UNKNOWN`.

A former primary no longer waits for the seal to answer its pending writes. The successor knows more, and sooner.

## Measurements

`UNKNOWN` writes in the `power-event` drill (40 nodes, 10,000 operations/s), seeds 1 to 3, alternately, on a machine with
a load average of 20 to 120 from other work. The silent variant pauses the racks for 8 s before the power cut, which
outlasts the 5 s timeout.

| | 96aa0f9 | With retries |
| --- | --- | --- |
| Power cut | 168, 256, 255 | 0, 0, 0 |
| Silent for 8 s | 6,325, 6,494, 5,706 | 142, 242, 147 |

The final code, run again alone, gave 0, 0, 0 and 150, 266, 152. What remains was sent to partitions that stayed
dead until the timeout. The router stops sending writes to a node after
100 ms of silence, which bounds that; its effect was not measured by itself.

CPU for each write on one thread of a primary without backups (decoding, log in memory, flushes; a million writes of 256 B,
five alternating runs): 4.04 µs (3.64-4.26) at 96aa0f9, and 3.78 µs (3.57-4.47) with identifiers. A request grew from 297 B
to 325 B. `bench/throughput.sh 3 120 1 80000 8` on tmpfs gave 22,304, 17,876 and 16,527 writes per CPU-second before, and
29,476, 18,215 and 23,401 after. The other load on the machine dominates both comparisons, so they show no difference.
Peak node memory rose from 624-630 MB to 648-656 MB.

## A cut that spares the metadata service

`isolate n1 --from nodes` still gave `UNKNOWN` to other nodes' clients. The primary kept its lease, and took two leases to
give up on its backups. The partition then reopened with it as a backup, and stalled again. A primary without a write in
flight never noticed, since forwarded writes no longer reached it.

- Periodic probes of idle backups would cost every idle node, and still take longer than RESP's 4 s.
- Moving the primaries of a node that two others accuse would, when a whole rack is cut off, move healthy ones into it.
- Chosen: primaries check their backups once when all replication on the node has stopped for 200 ms. A backup that does
  not even answer, on a node that replicates nothing, counts as stalled after 2 s instead of 3 s. The former primary
  returns as a learner, and the partition waits up to 1 s for a third copy before it opens with it.

## The checker

A write that ended `UNKNOWN` has no deadline as an operation, since it may be observed late. Giving it the next write's
return as a deadline was the first idea, and accepts the order that the rule forbids. The checker instead compares each read
with the latest write that had certainly taken effect before it. On 40,000 random small histories, an exhaustive search
found 255 that broke only this rule. The checker found 250, raised no false alarm, and missed 5, all with deletes, whose
reads do not name their source.
