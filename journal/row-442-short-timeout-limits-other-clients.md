# One client's short timeout fails the writes of others (row 442, open)

**Found by** an independent test of the [backlog limit](backlog-limit-without-timeouts.md), on real processes with one partition and 950 ms for each disk operation. One client sent 180 writes/s
with a timeout of 1 s. Another, with 20 writes/s and 5 s, had 121 and 50 timeouts among 680 writes, and none before the limit existed.

**Cause**, by reading. The abandoned writes enable the limit although the queue is stable. It admits 1.5 s of commits, and a commit takes 2.6 s.

**Open.** No fix was tried. The limit stays, because without it a pipeline that repeats its writes can stop the partition for every client.

**Test.** None. Three simulated workloads did not separate the symptom from their controls.
