# The backlog limit failed writes that would have been acknowledged in time

**Found by** an independent test of the [fix of row 440](row-440-timed-out-writes-starve-later-ones.md). With a disk latency of 950 ms and no other fault,
6,193 of 15,000 writes timed out, and none without that fix. Nothing was lost. 877d2b1 is not affected.

**Cause.** The limit started at a wait of 4 s, but the Go client waits 5 s. It admits the commits of 1.5 s, and here a commit takes 2.6 s whatever the length of the queue.

**Fix.** A request's `Lag` already tells which earlier writes its router no longer awaits. The limit is enabled, for 30 s, only once a partition's oldest pending writes
have been abandoned ones for 4 s without interruption. No message changed.

**Test.** `TestAwaitedWritesStartNoBacklogLimit` gets 174 of 200 acknowledgements without the fix. The stall of `TestBacklogLimitEndsAfterAStall` no longer starts the limit,
so `TestBacklogLimitEndsAfterTimeouts` now checks its end.

**Measured** on three real nodes, side by side on a busy machine. The first five rows count the failed writes of one run each, at 200 writes/s to one partition. `salvor check` passed them all.

| Disk latency, timeout, writes | No limit (f3dba4d) | First limit (32bdb2e) | Now |
| --- | --- | --- | --- |
| 950 ms, 5 s, 15,000 | 0 | 6,671 | 0 |
| 1,200 ms, 10 s, 5,600 | 0 | 813 | 0 |
| 1,200 ms, 5 s, 12,000 | 2,468 | 8,878 | 2,292 |
| 1,500 ms, 5 s, 12,000 | 7,607 | 10,291 | 7,806 |
| 950 ms with 12 s of 3,000 ms, 5 s, 17,000 | 7,891 | Not run | 5,894 |
| Row 440's first case: 3,200 writes of 16 bytes | 1,829, 1,992 and 1,947 remain after 90 s | Done in 39, 44 and 36 s | Done in 60, 46 and 55 s |

**Cost.** The limit starts later, so row 440's case takes longer. After real timeouts it still throttles a disk with a high latency: in the fifth row, the last write failed about 45 s
after the fault. A router that sends no further write to the partition gives no evidence, and starts no limit.

**Options that lost.** Requiring new evidence for each start of the limit left 1,140 writes of row 440's case after 80 s. With 2 s of evidence, one of two runs stalled.
Counting only abandoned writes that had waited 4 s took 65, 55 and 79 s.

**Not cured.** With values of 128 bytes or more, row 440's case made little progress under the first limit too, and with 300 bytes none. That was not analysed, and may be row 441.
In some runs with 1,200 ms or more, the partition became read-only for a while, with or without a limit.
