# A key lookup reused an earlier verification (row 3608)

**Found by** an independent test of the fix of row 2302.

**Symptom.** With a lookup every 5 s, sectors that went bad after the first were missed, and their keys were called safe.

**Cause.** A node keeps a finished verification until 10 s pass without a request. The leader's own requests for a partition with a report renew it too.

**Fix.** Each lookup has a random ID. A node keeps one verification for each ID, which counts only the passes that begin after it, and lists the finished IDs in its evidence. Concurrent lookups share passes. The verification of a loss
report is separate, so a lookup never makes that unverified again.

A maximum age in the request was considered. The delays of the request and of the evidence would then decide whether a read counts.

**Tests.** `TestSecondKeyLookupReadsTheTablesAgain` and `TestNoAnswerOfAKeyLookupOmitsABadBlock`, with the mutants in `lookup_id.yaml`.

**Cost.** Every lookup reads the tables of its keys' partitions again, so a repetition no longer continues one that has timed out. It needs cluster version 5.
