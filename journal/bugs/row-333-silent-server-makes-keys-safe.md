# The key lookup calls damaged keys safe while their server is silent (row 333)

**Found by** an independent test of the fix of row 327, on real processes. With `lease=5s`, the lone reader of a partition with a lost block was paused,
and `diagnose --keys` gave `at_risk: false` for 38 of 38 `DAMAGED` keys. The exit code was 3.

**Cause.** That fix omits such a partition from the diagnosis, and the lookup took a partition without a report as safe.

**Fix.** If a node is unresponsive, the lookup also lists the partitions. In each that the diagnosis omits, and that has an unresponsive server, no server or a
lost block, every key matches `partition`. Listing the partition in the diagnosis was rejected: the summary calls one without a report "nothing is lost".

**Tests.** `TestKeysOfAPartitionWithAnUnresponsiveServerAreAtRisk`. On real processes 0 of 38 keys are now called safe (2 runs).

**Cost.** One more request, and intact keys count as at risk until their server answers.
