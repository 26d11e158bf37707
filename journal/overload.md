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
