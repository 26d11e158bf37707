# The period and the threads of a cycle

**Problem.** After `commit-cycle.md`, 40 machines served 8,600 operations per CPU-second as root, against a target of 10,000 with the
p99 of 877d2b1. Forty nodes on an idle machine served 9,689 (9,199-9,920), and 7,739 (6,831-7,950) without `CAP_SYS_NICE`.

**Roofline**, modelled, for a cycle of 11 ms and 27 operations: 22 sends of 10 µs, 25 reads of 3 µs, two durable writes of 50 µs, five
wake-ups of 15 µs and 0.5 ms of protocol work are 1 ms, or 27,000 operations per CPU-second. The profile is flat: a third for sockets
and TLS, a fifth for the protocol, an eighth for the log, and 14% for the runtime's monitor thread. A trace of every cycle showed more.

| Finding | Change |
| --- | --- |
| The budget charged only packets. With Zipf keys, quiet nodes ran up to 215 cycles a second, and busy ones 110 | A fixed period |
| Any delay refilled the bucket. On a busy machine a node left its cycles six times a second | They end after four sparse ones |
| `runtime.GOMAXPROCS` waits for a running garbage collection, which took up to 270 ms on one thread. The event loop called it | Another goroutine does, and begins each collection on all threads |
| A reclamation of the log ran on the only thread | It restores all threads, as a flush does |
| What arrived during the commit waited for a whole cycle | A second read before the send |
| The monitor's timer slack needed a privilege | All threads get it at the start, which a program without cgo can do |

**Each change**, on 40 three-core machines at 99,000 operations/s, switched in running nodes, one run of 6 s each. The hosts withheld
up to 45% of some machines' time, and that drifted, so these p99s (53 to 184 ms) compare nothing.

| Variant | Per CPU-second | Write p50, ms |
| --- | --- | --- |
| Before, twice | 7,478, 7,526 | 32, 36 |
| The second read, and a longer wait for the commit | 7,203 | 28 |
| A period of 10 ms | 8,966 | 36 |
| Both | 8,479 | 33 |
| Both, with a period of 8; 12 ms | 7,138; 9,184 | 33; 37 |
| 12 ms, and a third read in the pause | 8,162 | 35 |
| Both, always on three threads | 7,231 | 30 |
| Both, with 0.25 ms of slack instead of 1 ms | 7,820 | 32 |

Collecting on all threads cut the time in sends of over 10 ms, where the loop had waited, from 0.13% to 0.01%. A `timerfd` for the
pause was a wrong guess: the collector's idle worker ignores Go's timers, but the result did not move (7,455 against 7,478).

**The choice.** Four clusters shared a second set of machines, and took the load in turn, four or five times. Latencies are medians of the
per-second values. Only c59347f and 877d2b1 had `CAP_SYS_NICE`.

| Program | Per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 877d2b1 | 3,840 (3,790-3,960) | 27 | 62 (56-69) |
| c59347f | 8,570 (8,440-8,650) | 34 | 68 (63-69) |
| 11 ms (62b438b) | 9,730 (9,640-9,950) | 36 | 75 (61-79) |
| 13 ms (e021fc2) | 10,580 (10,310-10,990) | 38 | 76 (64-82) |
| Later: 877d2b1 | 3,930 (3,850-3,970) | 25 | 63 (58-68) |
| 13 ms | 10,210 (9,900-10,340) | 39 | 80 (75-83) |
| 13 ms, all threads for 1 s after a gap of 1.5 periods, instead of for 0.1 s after 2 (chosen) | 8,900 (8,740-9,300) | 37 | 68 (59-70) |
| The same, with cycles of 7 ms in that second | 7,510 (7,280-7,980) | 34 | 67 (64-69) |

No setting meets both targets there. The choice gives 0.04 cores a node for 12 ms of p99.
The period hardly moves the p99. In the traces the tail is that of the few machines whose cores are
withheld, where one thread, which a sync holds until the monitor takes it back, gives cycles of 30 to 60 ms. One second after a gap of
two periods (525cda3) may select only those. Its run on 40 machines failed through an error in the set-up, so it was reverted unmeasured.

On the idle machine, without the privilege, 11 ms took a write from 157 (154-173) to 97 (97-98) µs of CPU time, and the p99 from
50 (48-69) to 41 (41-45) ms. The chosen setting later took 107 (102-110) µs with a p99 of 46 (44-47) ms (c1e10fd, in a separate series), so it misses
the target of 100 µs there too.

**Costs**, on the idle machine, three runs each:

- Twelve nodes at 20,000 writes/s serve 3,025 per CPU-second instead of 2,266, at a p99 of 15 ms instead of 11.
- With two threads a node, an overload served 462,000 writes/s (341,000-467,000) with the slack, and 489,000 (474,000-502,000) without,
  probably because a blocked system call holds its thread longer. Changing the slack at run time would wait for every thread, and so for a
  stalled disk.

An idle node of six takes 1.42% of a core instead of 1.86%, and 0.98% on 877d2b1 (one run, side by side). Nearly half of that is the
scheduler and the monitor, for ten heartbeats and five probes a second.

**Remote marks** get cycles of 7 ms. Against 11 ms without marks, alternately on the 40 machines, they cost 19% in CPU time and 60% in p99:
116 (101-120) against 72 (67-75) ms. A write then waits for the slowest of up to twelve nodes instead of three. They stay off.
