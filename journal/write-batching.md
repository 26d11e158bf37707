# Batching, shared connections and fewer publications

**Problem.** At 2,250 writes/s a node, a write cost about 290 µs of CPU time on 24 local nodes. On 40 machines a node sent 13,000 packets a second. A trial with one loop
iteration in 2 ms, two-way connections and no early publication had halved those packets. But a fixed interval of 0.5 ms cost three local nodes 1.1 ms.

**Limit.** Without marks and without coalescing, a write takes six packets: request, two prepares, two acknowledgements and response. With 22 peers, one peer gets
400 messages a second, so two of them rarely share a packet in under 1 ms. A short interval therefore saves wake-ups and syncs, and few packets.

## Each change alone

e3dbe4bf (reverted) has the switches and `bench/write_path.py`. Each case ran three times on a virtual machine of 32 cores, with TLS and a tenth of reads. **Its host withheld up to 20 cores**,
which multiplied the latency and lowered the CPU time. The table has each case's run with the fewest stolen cores, so these are single runs, and only rows with similar steal compare.

| Cluster | Variant | Write p50; p99, ms | Read p50, ms | CPU time, µs | TCP segments | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- |
| 24 nodes, no marks | None of the changes | 9.1; 25 | 1.0 | 267 | 5.8 | 4.4 |
| | Only shared connections | 7.8; 21 | 0.8 | 272 | 5.6 | 3.4 |
| | Only no early publication | 8.4; 23 | 0.9 | 268 | 5.7 | 3.7 |
| | Both, as in all rows below | 5.8; 18 | 0.5 | 270 | 5.9 | 0.9 |
| | Fixed 0.5 ms | 7.2; 17 | 0.9 | 248 | 5.2 | 1.8 |
| | Fixed 1 ms | 6.9; 14 | 1.1 | 210 | 5.0 | 0.2 |
| | First adaptive rule | 7.3; 17 | 1.0 | 226 | 5.0 | 0.9 |
| | And both writes of a commit in one `io_submit` | 6.8; 24 | 1.0 | 225 | 4.9 | 2.3 |
| | And a pause as long as each commit | 6.9; 16 | 0.8 | 208 | 5.0 | 0.5 |
| 24 nodes, marks | None of the changes | 16; 34 | 0.7 | 291 | 7.4 | 1.4 |
| | Both | 14; 37 | 0.6 | 293 | 6.6 | 0.2 |
| | And the first adaptive rule | 14; 33 | 1.0 | 254 | 5.9 | 0.5 |
| | And fixed 1 ms | 15; 29 | 1.1 | 239 | 5.6 | 0.1 |
| 3 nodes, no marks | None of the changes | 2.05; 5.5 | 0.46 | 372 | 6.0 | 0 |
| | Both | 1.80; 4.7 | 0.43 | 354 | 5.5 | 0 |
| | And the first adaptive rule | 2.19; 4.6 | 0.53 | 329 | 4.9 | 0 |
| | And `io_submit` | 1.80; 4.6 | 0.46 | 355 | 5.4 | 0 |
| 12 nodes, no marks, an emulated round trip of 2 ms | Both | 6.0; 14 | 0.5 | 350 | 6.1 | 0.7 |
| | And the first adaptive rule | 7.6; 14 | 1.0 | 243 | 4.8 | 0 |

## Choices

**Batching** trades latency for CPU time: a write pays about 2.5 intervals, a read half of one, and the p99 nothing. So the interval is the least of half the round trip, a twelfth of the median write,
and 2 ms, which costs a write a fifth at most. The loop sleeps only while an interval collects four events. With two, three nodes paid 22% of latency for 7% of CPU time.
The first rule estimated the write as a round trip and two syncs. On 40 machines that was far too little, and packets fell only from 12,800 to 11,600 a second.

**Shared connections** (2b20c198, reverted) and **no early publication** together save a tenth of the packets on three nodes or with marks, and no measurable CPU time on 24 local nodes.
The first design let a node adopt any connection that its peer had dialed. A node behind a firewall that admits no connection would then have looked healthy, while no client could reach it.
So both still dial, and one moves. The offer first named an address, but nodes close a connection when they learn of a peer's new run, so it names both runs.
That tested each listening port only once. The node with the lowest name among its partners was left without an inbound connection: behind a firewall rule that was added later,
it kept its primaries without an alarm, and a sixth of the operations on six nodes timed out. The invariant is that **the peers of every node test its listening port continuously, whatever its name**.
Probes cannot move to a second connection, because they must queue behind the entries: the link limits and the MTU check depend on that. A separate check on the dialed connection, which holds
the shared one while its echo is overdue, might restore the invariant, but needs a timeout that suits slow and lossy links. It was not built. Sharing alone saved 0.2 of 5.8 segments and no CPU time,
so it is reverted, with 179 lines of `PeerLink` and a message type. `TestNodeWithABlockedPortLosesItsPrimaries` guards the invariant.
A quiet node still publishes with its report. On 400 nodes the tick was already earlier than the report.

**The log's thread stays.** `io_submit` for both writes gained nothing, and submitting from the loop blocks on a frozen file system. A pause after each commit saved 18 µs on a shared disk, but would add
half a commit or more to each write on a disk of its own; `sync_rate` already offers it. A reused buffer for blanks removes page faults that were 4% of a profile while the log grew.

## Result

These figures were measured with shared connections, and not again after the revert. [Performance](../docs/performance.md#write-path) has the alternating runs against e2314da2. With marks on 24 nodes, CPU time falls by 13% and packets by 19%, at the same write latency; a read takes 0.25 ms longer.
Without marks the interval there is too short to engage much. On 40 machines, one run each: a write p50 of 25 ms instead of 35, 1.47 busy cores instead of 1.83, and 10,600 packets a second instead of 12,700.

**The goals of 230 µs and half the packets are missed.** Both need the end of the marks, or an interval that costs over a fifth of the latency. Whether the round trip or the 2 ms bounds the interval on those
machines was not measured; `salvor_node_batch_pause_seconds_total` helps to tell. The rest of the profile is flat: system calls take two fifths, and decoding, TLS, allocation and Go's monitor thread 5 to 8% each.
