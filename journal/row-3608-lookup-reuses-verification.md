# A key lookup reuses an earlier verification (row 3608, open)

**Found by** an independent test of the fix of row 2302.

**Symptom.** With a lookup every 5 s, sectors that went bad after the first were missed, and their keys were called safe.

**Cause.** A node keeps a finished verification until 10 s pass without a request. The leader's own requests for a partition with a report renew it too.

**Fix.** None was tried. A request would need an ID that restarts a finished verification once, without resetting the tables of a loss report. `salvor scrub` before the lookup reads everything again.

**Tests.** `TestSecondKeyLookupReadsTheTablesAgain` shows the symptom.

**Cost.** None.
