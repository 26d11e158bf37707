# Writes that had timed out kept every later write from succeeding

**Found by** CI on an overloaded machine. The four `snapshot_and_side_files` cases of `TestGoldenDirectoriesOpenWhole` got `UNKNOWN` for nearly all
of 3,200 pipelined writes for 90 s, and no node logged anything. 877d2b1 has the bug too.

**Cause.** A write keeps its decree after its client's timeout, and a node bounded its pending requests only by count and size. A pipeline repeats
1,024 writes every 4 s. Once the disks committed fewer, each write waited behind abandoned ones for longer than its timeout, for as long as the client retried.
Those four cases have a `log_size` of 1 MiB, so their segments have 64 KiB, and each new segment costs five syncs or more. With 100 ms for each
read and sync, they commit about 100 writes/s, and the default log about 2,000.

**Fix.** When over 32 writes of a partition have waited 4 s, its primary limits its pending writes to 32 more than it commits in 1.5 s. It refuses the
others with `TRYAGAIN`, which the router retries until the timeout. The limit ends 10 s after its cause.
That [failed writes on disks with a high latency](backlog-limit-without-timeouts.md), so the limit now also needs evidence of timeouts. The figures below precede that change.

**Test.** `TestTimedOutWritesDoNotStarveLaterOnes` gets no acknowledgement in eight batches without the fix. `TestBacklogLimitEndsAfterTimeouts` fails if the limit stays.

**Measured** on three real nodes with four partitions, one RESP pipeline, and `local limit` on all nodes. The versions ran side by side on a busy machine.

| Case | Before | After |
| --- | --- | --- |
| 1 MiB log, 100 ms: 3,200 writes, repeated until acknowledged | 1,408, 1,484 and 2,347 remain after 90 s, with no success in the last 56 s. One run of 877d2b1 stayed at 1,596 from 13 s to its end at 29 s | All done in 38, 38 and 35 s |
| Default log, 4 MB/s, values of 16 KiB: acknowledged in 92 s | 2,057, 1,936, 3,030, and none in the last 12 s | 5,133, 3,449, 5,133 |
| Default log, 400 ms and 700 ms, one run each | No error | No error, and the same counts |
| Cost: default log, 300 ms, a stall of 4.5 s every 15 s: acknowledged in about 92 s | 49,152, 48,396, 52,352 | 45,059, 42,675, 49,990 |
| The same with 20 ms | 587,714, 554,752, 573,952 | 580,463, 564,934, 545,326 |

**Options that lost.** Refusing writes only while the oldest one has waited 3 s admitted a whole pipeline whenever the queue emptied: 980 writes remained after 70 s.
Extending the limit with each refusal gained nothing in the first case, and could throttle a disk with a high latency permanently.

**Not cured (row 441, `TestLargeTimedOutWritesStarveLaterOnes`).** A limit cannot help once one wait of the log outlasts the timeout. With a 1 MiB log and 200 ms, a prototype of the fix kept the queue bounded, but the
log advanced only about every 4 s, and almost no write succeeded. From the code, a commit that finds no spare segment waits until `Preallocate` has made two.
So these four cases can still fail on such a disk. With the default log, 1 MB/s and values of 16 KiB, almost no write succeeded before or after, and partitions were often read-only.
That case was not analysed. The limit is also no bound on 32 large writes, or on a few writes to each of many partitions.
