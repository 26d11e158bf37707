# A key in dispute stalls its RESP connection (row 5003)

**Found by** an independent test of the fix of [row 4108](row-4108-scan-during-a-jump.md). The earlier code had it too.

**Symptom.** During a jump ahead, 1% of a connection's commands read a key in dispute. The median latency of the other keys was 4.8 s.

**Cause.** The router retried the primary's refusal for its whole timeout, and replies are in order.

**Fix.** The refusal names the dispute, and a router returns it at once. A key that is due by both times within a second is still retried. So is a write whose earlier attempt may have had an effect.

**Tests.** `TestRefusalForADisputedTimeIsNotRetried`, `TestOnlyALastingRefusalNamesTheDispute`. On real processes the median is 3 ms.

**Cost.** A jump that ends within the timeout fails such requests, where it only delayed them.
