# A split network raised no alarm

**Found by** an independent test of the tools. Six nodes were split into halves that both reached the metadata service. 10 of 16 partitions took no
write, `status` had no condition, and `diagnose` exited with 0.

**Cause.** The detector blames only a minority for silent links, and dropped the links that none explains.

**Fix.** Such a link is the critical condition `network_split` after 3 s more, and `diagnose` then exits with 3. It moves no role, so it cannot cause
a failover. The partitions that span the split still wait for its repair.

**Test.** `TestEvenSplitOfTheNodesIsACriticalAlarm`. **Cost:** none.
