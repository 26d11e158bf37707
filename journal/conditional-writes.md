# Conditional writes

## Problem

An older scan overwrote a newer one in 237 of 500 races. A condition must be linearizable and exactly once, and should reach 70% of
the rate of plain writes when its key is cached.

## What is logged

The primary evaluates the condition in the step that assigns the decree, and logs a plain set or delete. Salvage, quarantine and the archive
can then use an entry without its predecessors. The price is that `EXPIRE` writes the value again.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A failed condition | An entry without an effect: a commit for each loser of a race | A read that waits for the entry that it saw. A retry evaluates it again, and the set of retried writes stops the earlier attempt |
| The value that `SET ... GET` returns to a retry | Reading it again: a merge may have dropped it | It is in the entry, and in up to 1 MiB of a checkpoint's receipts |

Two existing paths replaced a large reply with `TRYAGAIN`: a congested client connection, and exhausted RESP memory. That was right for reads,
and would have reported an applied `SET ... GET` as not applied.

## Rate

`bench/conditions.sh`, three nodes on one 32-core virtual machine, three alternating runs. Thousands of writes a second, with 524,288 keys,
most of them in tables:

| Client | Lookups | Plain | `IFEQ` | `GET` | `NX` |
| --- | --- | --- | --- | --- | --- |
| Go | A worker each (kept) | 149, 175, 193 | 63, 86, 91 | 71, 75, 87 | 86, 92, 91 |
| Go | Batches (c02ab21) | 166, 115, 222 | 70, 58, 61 | 88, 60, 98 | 127, 132, 179 |
| RESP | A worker each (kept) | 205, 208, 178 | 105, 117, 101 | 82, 100, 82 | 104, 100, 100 |
| RESP | Batches | 98, 165, 121 | 69, 58, 53 | 91, 57, 63 | 99, 84, 112 |

So the target is missed for keys in tables. For keys in the memory table, `IFEQ` meets it and `GET` is at its edge
([figures](earlier-figures.md#conditional-writes)).

In a profile of `IFEQ`, the table lookup takes 21% of a node's CPU time, and growing the stack of its new goroutine another 11%. Batches of up to
128 lookups were meant to remove the second. A batch ends after 1 ms, so that reads of a slow disk stay parallel, but a descheduled thread
looks the same. Only `NX` through the Go client gained. The comparison is weak: during the runs with batches, the virtual CPUs waited three times as
long for the host.

Not tried: a lookup on the event loop that uses only the block cache, and workers that keep their stacks.

Plain writes on three nodes did not become slower. `FAULT_LAYER=off bench/throughput.sh 3 120 1 80000 8`, alternately on an idle 32-core machine, compares
all changes since 877d2b1, not the conditions alone. Both programs served the offered rate. With 24 nodes, [cycles add latency](resp-cost.md#against-877d2b1).

| | 877d2b1 | c1e10fd |
| --- | --- | --- |
| Writes per node CPU-second | 20,959, 21,472, 20,706 | 20,865, 21,264, 20,809 |
| p50, ms | 3.84, 3.90, 4.19 | 4.05, 3.95, 4.22 |
| p99, ms | 12.4, 21.9, 16.9 | 12.5, 10.4, 22.1 |
| p99.9, ms | 22, 44, 28 | 22, 15, 72 |
| Disk bytes for each write | 7,229, 7,142, 7,173 | 2,928, 2,909, 2,923 |

## The checker

The existing check needs each read to name its write. A failed `NX` names none, and an expiry is a delete that nobody called. A key with
such operations is therefore checked twice: reduced to plain operations, and then by a search for an order. On 10,000 histories of 12
operations with two exchanged intervals, 4,049 of them illegal, the verdicts equal those of an exhaustive search.

The first search was unbounded, and ran for over 7 minutes on a simulated key with 100 unanswered writes. With a bound, and without the writes that left no entry, 1 schedule in
30,000 was inconclusive. The simulation now supplies the receipts of unanswered writes. The load sends these operations to
keys of their own, 8 a second each.
