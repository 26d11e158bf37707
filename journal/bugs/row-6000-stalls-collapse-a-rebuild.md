# Stalls of the machine slowed a rebuild to 100 kB/s on an empty link (row 6000)

**Found by** the promise check in CI, whose host withheld part of the CPU time: `manual/long_outage_during_merges`.

**Symptom.** After a power cut, a partition of about 15 MB stayed with its lone reader and refused writes for over 60 s. CI kept no status, so the cause is
inferred from a reproduction with the same error: on an overloaded machine, all processes were stopped for 20 to 80 ms after each 10 to 50 ms. Both runs failed,
with a second copy at 100 and 178 kB/s. At a lower load, the same pauses let four of four copies pass.

**Cause.** A stall delays requests as a queue does, so the node takes the recent throughput for its capacity. Beside bursts of live bytes a rebuild gets only its
floor, half of its rate, and the pacer forfeited the time of each stall. So each measurement was below half of the last one. A search raises the rate only while
70% of it is used, so none did. The rate ended near the minimum of 128 KiB/s. The tests of noise used a sender that always reaches its rate.

**Fix.** For 2 s after a timer of the pacer was at least 5 ms late, the floor makes up for the longest such stall, and is at least 2 MiB/s. The requests in flight
still follow the measured rate. Nothing changes without stalls, or under a fixed rate. A wait of the promise check that times out now prints the rebuild and the status.

| Tried, with those pauses on real processes | Result |
| --- | --- |
| A floor of 1 or 2 MiB/s, always | The second copy finished, but 3 of 7 third copies took over 60 s. 2 MiB/s raised the simulated write p99 on a link of 20 Mbit/s from 21 to 427 ms |
| 1 MiB/s, and a credit of 128 KiB, always | Third copies in 9 to 14 s, but 5 times the write p99 in one variant of `TestRebuildLeavesRoomForLiveWrites` |
| 1 MiB/s, and a credit of the last timer's delay | Third copies in 17 to 60 s. A punctual timer erased the credit |
| The fix | 6 of 6 passed, with third copies in 8 to 21 s |

With stops of 30 to 90 ms after each 5 to 25 ms, side by side, two of two runs failed without the fix, and two of two passed with it (third copies in 9 to 15 s).

**Test.** `TestStallsOfTheMachineDoNotCollapseARebuild` simulates the stalls: 255 kB/s without the fix, and 2,294 kB/s with it.

**Cost.** If a node stalls and its link has less than 2 MiB/s to spare, the rebuild fills that link. Simulated with pauses of 4 ms for a tenth of the time, the write p99
during a rebuild rose from 29 to 474 ms at 20 Mbit/s, and stayed at 25 ms at 100 Mbit/s.
