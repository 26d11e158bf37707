# Cycles under a packet budget

**Problem.** At 2,475 operations/s a node on 40 machines, a node served 3,800 operations per CPU-second, against 27,000 on nine
busy nodes. Forty nodes on one idle 32-core machine reproduce it: 4,107 per CPU-second, and for each operation 4.2 TCP segments,
3.1 context switches and 18,800 dirtied bytes. A node has about 22 peers, so nearly every prepare and acknowledgement had its
own packet and woke a thread. The protocol's handlers were 12% of the profile.

**Design.** A token bucket allows 2,000 messages a second to peers. Within it nothing waits. Beyond it the node runs cycles: read
every socket, commit one frame, send one message to each peer, sleep. Prepares wait for the commit, so that they share a packet
with its acknowledgements. Go's poller wakes a thread for every packet even if nobody reads, so inbound sockets move to an epoll
instance that is watched only between cycles.

Forty nodes on the idle machine, 10 s after 14 s of warm-up, one run each, three threads a node, before remote marks existed:

| Variant | Per CPU-second | Write p50 / p99, ms | Segments | Disk bytes |
| --- | --- | --- | --- | --- |
| 877d2b1 | 4,107 | 22 / 63 | 4.19 | 18,766 |
| Direct log writes, own poller, delayed TCP acknowledgements; no budget | 4,280 | 23 / 57 | 3.41 | 3,617 |
| 3,000 packets/s | 5,121 | 24 / 40 | 2.86 | 3,310 |
| 2,000 packets/s (chosen) | 7,755 | 22 / 36 | 2.32 | 3,028 |
| The same with half the peers | 5,695 | 23 / 36 | 2.30 | 3,283 |

The last row corrected a wrong guess, that packets are the cost. With half the peers the same budget gives twice the cycles,
and a cycle's wake-ups and syncs cost more than its packets. Smaller peer sets would also halve a rebuild's sources, so they stay.

**The cost of a cycle.** On a busy machine, runs differ by a factor of two, so these variants ran side by side, on different nodes
of one cluster of 20 to 24 with uniform keys. One run each:

| Change | CPU time for each operation, µs |
| --- | --- |
| `pwritev2` with `RWF_DSYNC` for a write and `fdatasync` | 141 to 136 |
| `GOMAXPROCS` of 1 while the node uses under 70% of a core and writes no table | 136 to 130; in other runs 160 to 141, 179 to 154 |
| 1 ms of timer slack, which slows the runtime's monitor thread | 136 to 132 |
| Both of these | 136 to 108; as built, with shorter cycles, 180 to 147 |

One thread alone gains little, because the monitor thread then takes the processor away from every sync: it was 22% of that
profile. Setting another thread's slack needs `CAP_SYS_NICE`. `syscall.AllThreadsSyscall` does not, but fails in a binary that
links libc, as a default build does.

Rejected unbuilt: reading sockets in coroutines of the cycle's goroutine (a read that the fault layer delays would delay all), and
`io_uring` for the log (a write can reach the device after its process has died and a new run has repaired the tail).

**Result.** On the idle machine, alternately, 8 s after 5 s of warm-up, so before the first flush:

| Version | Per CPU-second | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- |
| 877d2b1 | 4,130, 4,221, 4,132 | 21, 19, 17 | 53, 47, 39 |
| With remote marks, the default | 7,841, 7,342, 8,281 | 36, 39, 36 | 60, 70, 60 |
| `mark_holders=0` and 1,540 packets/s, one run | 13,334 | 25 | 44 |

The target of 10,000 with no higher p99 is therefore missed on both counts while marks are on. On 40 machines, one run each, p50 and
p99 went from 23 and 52 ms to 27 and 52 ms with cycles alone, which is why the budget is not lower, and to 54 and 90 ms with marks.
A node took 0.38 cores there instead of 0.69. Aligning the cycles of all nodes would save the waits between hops. It needs clocks that
agree within a millisecond, and was not built.

**Costs.**

- A read waits half a cycle on average. Remote marks add two hops of up to a cycle each to a write, so the cycle cannot be
  lengthened without a p99 above that of 877d2b1.
- With a fixed budget, 50 sequential clients of six nodes got 6,354 writes/s instead of 9,780. A packet now costs less below 18
  peers, which gave 14,706 against 15,504. Both pairs are without remote marks. With marks, 12 nodes give 5,348 against 8,696
  without a budget.
- The log is no longer in the page cache, so a replay after a process crash reads the device.

**Segment recycling.** A reclamation starts above `log_size`, and the log grows while it runs, but used and free files together
were held to `log_size`. So each round deleted segments and zero-filled new ones: 30 in ten rounds of `TestSteadyLogCreatesOnlySideFiles`,
and none with a bound of 5/4. Zero-filling through the page cache probably also left the large folios that each commit dirtied whole.

`cycle-period.md` replaces the budget's control of the period, and the need for `CAP_SYS_NICE`.
