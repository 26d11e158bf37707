# The slow-node test measured the simulation's latency spikes

**Found by** the incident scripts with 60 seeds instead of 4.

**Symptom.** `TestIncident77SlowNodeLosesItsRolesUntilItIsWell` saw one write of 100 ms against a limit of 80 ms: on 771fefd, `link` seed 23 and `long pauses` seed 35.

**Cause.** The test. One simulated disk or link delay in 50 is up to a hundred times as long. The limit was twice the maximum of 250 such writes, and
applied to the maximum of 1,000 more. In seed 35, one healthy node drew consecutive disk spikes of 24, 27 and 28 ms during the write, and links drew others.
Seed 23 has a similar series. The slow node took no part in either.

**Fix.** Each variant runs twice, with the same seeds, load and times. Without spikes in the measured 20 s, every write must be answered within 20 ms,
once the spikes that had begun have ended. With spikes, the former limit applies to the 99.5th percentile. In both, no record may change in those 20 s.
