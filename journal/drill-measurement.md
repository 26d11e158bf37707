# Measuring a recovery, and choosing survivable faults

**Time to writable.** The load is skewed, so it reaches a cold partition too rarely to time it. A prober
writes to every unwritable partition instead. A fixed 1 ms period would be 24 million attempts a second at
24,000 partitions, so the period is 2 µs per remaining partition: coarse at first, and 1 ms for the last 500,
which set the number. With 3,200 to 3,500 probed partitions on a busy machine, the longest interval was
14-28 ms in four runs. The report prints it.

**Counting dead partitions: a wrong guess.** I first took the count once the states had not changed for
250 ms. The demo then showed 73 dead partitions of 120, of which only 18 were still dead later: the others
were failovers waiting out a 1.5 s lease. That could have satisfied `min_dead` falsely. The count is now
taken only after the lease.

**"Healthy" can be stale.** Just after a kill and restart, the status may predate the failure's detection.
Chaos must not destroy a disk in that state, so `wait: healthy` first writes to every partition.

**Survivable chaos.** "One destroyed disk at a time" is not enough. If A has been dropped, B is wiped and C
loses power, then C is a single witness with an unverified tail, and the right answer is to refuse. So a round
destroys data only as its first act, on a healthy cluster. Seeds 1 to 90 passed, six at a time.

**Survivable bad sectors.** Random damage destroys some item on all three copies now and then, and a drill
that fails by chance is useless. Tables have equal names and bytes on all replicas, so offsets are simply not
reused. Logs differ, so each rack is damaged in its own period of the load, found from the sequence numbers
in the values. In seven runs, 576 KiB of damage in about 160 MiB of tables moved 412-686 KiB.
