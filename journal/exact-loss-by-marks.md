# An exact loss when every copy is gone

**Problem.** Without a witness, a range ended at the [decree limit](decree-limit.md), which leads by two isolation timeouts of writes, or 64. It named no key.
Behind an archive that lags by a second, almost all of such a range was never written.

## What a mark carries

A member acknowledges a record only after each of its [holders](remote-marks.md) has stored a mark that was built after that record. So if a mark names the last decree of
each partition, an honest holder of any one member knows a bound of everything that the write set has acknowledged.

- **Decrees.** A mark names each replica that has an unreleased record. The node keeps that list anyway, and a replica leaves it only once every holder has confirmed, so lost or coalesced marks need no
  bookkeeping. Until a holder has confirmed one mark, each names all replicas: that covers idle partitions, and entries from an earlier run. The holder keeps the maximum for each partition.
- **No ballot.** A decree of an earlier ballot can only widen the range.
- **Keys.** Only the primary sends them, once, up to 256 bytes each, and only with an archive; without one, the loss of every copy is that of every key. Keys prove nothing, and `keys_complete` counts them against the range,
  so a lost message or a full buffer costs only that flag.

## Which holders count

The rule `remote_mark` needs one holder, because the node is there too, and at most one of the two lies. Here the node is gone, so its holder may be the lying disk.

| Option | Result |
| --- | --- |
| Any two holders | Unsafe: two nodes that share no write set may both lie. `HOLDERS_WERE_PEERS` gives the counterexample |
| A holder whose own log reaches its marks | Unsafe: a confirmation does not await the holder's own holders |
| Two holders that share a write set now | Unsafe: the rebuild after an outage creates such pairs |
| A holder that never stopped, or two whose runs were in one write set when the first of them registered again | Chosen. The leader stores those runs with the registration |

**The first version took the lowest proven bound**, and an existing test failed: two members were restored from images of their current runs, held each other's marks, and proved a range without
the last write, although an honest third holder had named it. Two liars are outside the fault model, but the evidence was reachable. The range now ends at the highest decree of all answers, and a holder that
has missed a mark of its own proves nothing. That adds only the writes in flight.

## Tokens and fences

A diagnosis asks the holders each time, so a new leader gives the same token at once. It fences nothing. A write set that is only cut off may therefore go on, which makes the token stale. The approval repeats the
question with a fence, and checks again that the grants are recorded before it proposes the seal. The token of the report that ends at the limit stays valid, and approves that wider range.

The first version fenced before it compared the token, so a mistyped one stopped the reads and writes of a write set that was only cut off. The approval now asks without a fence first.

Rejected: a bound only after the isolation timeout, since a token would then expire by time alone.

## The model

`spec/bound.pml` has one or two members and two holders. Marks are lost and repeated; holders restart, lie, are restored or dropped; the members run on after the approval. Each of eight removed guards gives a counterexample.
It has one partition and no keys, and takes for given whether the holders were peers. The simulation covers the rest: `RunLostWriteSetSchedule` compares each shown and each approved range with the acknowledged writes.

## Gain

40 local nodes in 10 racks, 4,800 partitions, an archive, Zipf keys, on a busy machine. All nodes lost power, and one disk lost its last second. The second run had killed and restarted two nodes, and also cut the
members' power. The lost writes are the client's receipts above each best copy.

| Writes/s; racks that return | Reports | Lost writes | Decrees to the limit | Decrees in the reports | Lost writes with a listed key | Empty ranges |
| --- | --- | --- | --- | --- | --- | --- |
| 3,600; five | 540 | 287 | 37,923 (132 times) | 292 (1.02 times) | 287 | 372 |
| 7,200; four | 1,023 | 698 | 91,941 (132 times) | 2,723 (3.9 times) | 670 | 759 |

In the second run, 31 reports lacked holders, and kept 1,982 decrees to the limit; the other 992 had 741. No report omitted a write. The factor of the limit is so high because most partitions were
quiet, and had its least lead of 64. In 700 simulated schedules, 1,031 approved and 3,065 shown ranges ended by marks, and none omitted a write.

## Cost

Eight nodes with 360 replicas and four holders each, and an archive.

| For each write | Without content | With it | Method |
| --- | --- | --- | --- |
| Bytes of decrees, to all holders | 0 | 220 | A counter in the holders, at 2,250 writes/s a node, one run. It was 450 while records of committed points needed marks |
| Bytes of keys | 0 | 130 | The same. A holder's log has both twice |
| CPU time of the content alone | 0 | 1.0 to 1.1 µs | `BenchmarkContentOfOneWrite`: five holders, each decree sent once |
| CPU time of all nodes | 365 µs (344 to 376) | 382 µs (347 to 396) | `ARCHIVE=1 bench/marks.sh 8 1000 4 6` on five cores of a busy machine and tmpfs, five alternating runs, before that reduction |
| p50 | 3.0 ms (2.7 to 4.7) | 3.7 ms (2.8 to 5.8) | The same |
| p99 | 18.7 ms (11.7 to 29.2) | 16.8 ms (13.6 to 18.6) | The same |

The ranges overlap, so those runs bound the cost only to about 5% of the CPU time. In six earlier pairs, in which the content always ran second, its CPU time was equal and its p99 was 0.4 to 13 ms higher.
An idle machine was not measured. "Without" is the same source with `MarkContentVersion` raised.

A decree is repeated in each mark until its record is released, about five times. Sending it once would need a holder to refuse a mark after a gap, and a retransmission from the last confirmed one. That was not built.

## Not built

An empty range is a proof: the archive, a former copy or a lone witness has every acknowledged write. That was so for 31 of the second run's 62 lone witnesses. It took an approval until
[the rule `marked_decree`](recovery-by-marked-decree.md).

A sealed record has no members, so its report gets no keys from marks.

## Found beside it

| Symptom | Cause and fix |
| --- | --- |
| Each approval from the archive took 5 s, and 542 took 107 s, 24 at a time | The approval's seal restarted `replace_lone_after`. Now 1,023 take 6.4 s |
| `rebuild status` said "0 B remaining" while 1,715 partitions were read-only | They awaited the isolation timeout, and 2,090 more `replace_after`. Each planning now notes its timer, and the status sums them. Computing them for each request would plan 48,000 partitions again |
| The list of a replay was empty although reports named lost keys | It had only what a quarantine held |
| That list then omitted lost blocks, and 50 of 100 lost keys after a former copy had returned with the other 50 | Any item counted as all of its partition's losses. The items' decrees are now compared with each report. Items of two members end a range early, since at most one lies |
| `check --cluster` crashed | It did not read a key again whose writes and final read had all been refused, and then had no operation to name |
