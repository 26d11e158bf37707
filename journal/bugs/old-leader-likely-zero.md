# Reports of an earlier release had a likely loss of 0

**Found by** an independent test of the upgrade. Under a leader of 877d2b1, a report said "loses 0" beside 200 certain losses.

**Cause.** That leader sends no estimate, and only the server replaced a missing one with the proven bound.

**Fix.** The command does so too when it decodes a report.

**Test.** `TestLossReportOfAnEarlierReleaseHasItsBoundAsTheEstimate`.

**Cost.** None.
