# Goodput past the peak

**Problem.** Nine nodes on 24 cores served 549,000 of 600,000 offered writes/s, but only 287,000 and 315,000 of
840,000. A node refuses what it cannot hold, and the client retried each refusal after a back-off of 1 to 100 ms. A
profile showed the clients spending over a third of their time on retry timers, and the nodes a quarter on garbage
collection.

**Options.** Dropping expired requests on the node was the first plan. It would not have helped: nodes refuse at
once, and the requests aged in the client. A fixed limit on requests in flight would let partitions that stall on a
frozen backup block the node's other partitions in every failover. So the limit exists only after a node has reported
an overload. It halves once for each flight, grows by a sixteenth for each, and ends when the link is idle.

A queue behind that window could hold requests until just before their deadline, and they would all time out in
flight. A request is therefore refused at once while the queue is older than a quarter of its timeout.

Two smaller changes were measured only together with it: the timer heap holds its keys (comparisons were 7% of a
client below the peak and 31% above), and a write waits 0.5 ms for others while 32 times as many are in flight.

| Offered writes/s, one run each | Before | After |
| --- | --- | --- |
| 600,000 | 549,000, p50 326 ms | 596,000, p50 43 ms |
| 840,000 | 287,000, 237,000 timeouts in the worst client | 641,000, 924 timeouts |

**What ends the peak.** The disk: at 494,000 writes/s it was 97% busy, writing 1.36 GB/s, 2,877 B for each write, with
a third of the cores idle. About 1,300 B of that is the three logs, and the rest is tables and side files. On tmpfs
the same 24 cores served 667,000 writes/s.

Alternately on 32 idle cores, without the fault layer:

| Goodput/s | 4bb1eab | af29243 |
| --- | --- | --- |
| 700,000 offered for 16 s | 414,000, 388,000, 439,000 | 647,000, 593,000, 697,000 |
| 900,000 offered for 8 s | 522,000, 395,000, 404,000 | 551,000, 528,000, 580,000 |
| 900,000 offered, 12 nodes on tmpfs | 898,000, 897,000, 897,000 | 899,000, 899,000, 898,000 |

Below the peak the linger gained no CPU time: 56,000 to 57,600 writes per CPU-second on tmpfs before, and 55,500 to 55,700 after.

## The regression of 877d2b1

With four nodes and 400 RESP connections that send pipelines of 1,000 small `SET`s, goodput had fallen by a third, and up to
57,000 writes ended `UNKNOWN`. Unless stated, the figures below are single runs on a busy machine.

| Cause | Change |
| --- | --- |
| A heap limit just above the live heap of an overload | No limit. The collector's percentage follows the allocation rate, from 50 to 200 |
| A node accepted 32 MiB, which is 90,000 small writes and seconds of work | Also at most 16,384 requests, and 16 MiB of large ones |
| A queued write was sent just before its timeout | After half of its timeout in an overload it ends with `TRYAGAIN` |
| The smallest window of 64 calls was 64 MiB of large writes | Each 32 KiB counts as one more call |

These were measured only together: from 52,850 writes/s with 111,442 `UNKNOWN`, to 230,647 with none.

**Early refusals can be the overload.** With 1 MiB values, clients that resend at once made the nodes read and discard 1.5 to
2.4 GB/s: 36 and 59 writes/s, against 70 from eight connections. That version waited 250 ms for memory before refusing, which
left the router's refusals unpaced. A node now refuses at most 128 MiB/s, and delays the connections that cause more: 83
and 54 writes/s, against 45.

**Side files.** While checkpoints lag, most of what a reclamation passes is still needed. One node wrote 825 MB of side files and
spares in 11 s. With a log that may grow to twice its size meanwhile, it wrote 226 MB, and each write took 4,626 disk bytes instead
of 7,265.

**Result**, on an idle machine, alternately, `NODE_THREADS=3 bench/overload.sh 100 1000 7 400`: 483,253, 482,353 and 506,652 writes/s in
58 to 60 CPU-seconds, against 488,204, 519,621 and 500,372 in 71 to 72 on 96aa0f9. Neither had an `UNKNOWN`. Peak memory is 1.1 to 1.2 GB
against 0.7. A window that grows four times as fast gave 521,592 in one run, too little evidence to change it.

**Dead partitions.** A RESP command held its value until its reply was written, so one write that awaited its outcome pinned 64 MiB
of finished commands behind it, and four such connections all of a node's memory. Values are now freed at their outcome, or when
their partition becomes unavailable. A large write then only asks for its outcome, and ends with `TRYAGAIN` if it was not applied.

On real processes, five such pipelines to a frozen write set still took all the memory for about 0.2 s, until the lease ended. A pipeline now stops
reading unless about as much stays free as it holds.

## Open-loop Go clients at twice the capacity

Four two-thread nodes served 507,000 of 520,000 small writes/s, but at best 408,000 of 1,040,000, on 5 of their 8 threads. A trace on a busy
machine showed no lagging checkpoint. The pending requests swung between a third of their limit and all of it, so the limit bounded the goodput.
`bench/open-loop.sh 100 8 9 1040000` on an idle machine, where 520,000 offered gave 515,000:

| Limit on pending requests | A window shrinks to | Writes/s, in thousands |
| --- | --- | --- |
| 16,384 | 50% | 341, 462, 467 |
| 16,384 | 80% | 393, 416, 430 |
| 32,768 | 80% | 474, 474, 440 |
| 49,152 (chosen) | 50% | 459, 523, 524 |

The gentler decrease was the first guess, and lost. The higher limit brought back no `UNKNOWN` for 400 RESP pipelines on four busy cores
(one run: 138,000 writes/s against 100,000, and 1.1 GB against 0.9).
