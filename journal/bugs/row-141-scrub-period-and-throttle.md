# The scrub period and the throttle do not hold (row 141)

**Found by** a review of the code and the documents. The row has three parts.

**The weekly scrub** was already paced by its deadline, and resumed after a restart (`scrub-pacing.md`):
`TestScrubOfAFullNodeMeetsItsDeadlinesWithRecoveredPartitionsFirst`, `TestScrubPassOutlivesARestart`. No node of 3.6 TB was scrubbed.

**A cancelled replacement** already had only its own files verified, at a bounded rate: `TestCancelledEmptyCopyNeedsNoVerification`,
`TestIncident53CancelledCopyIsVerifiedForItsOwnFiles`, `TestThrottledScrubKeepsItsRate`.

**The latency budget** was still exceeded without an alarm, in two ways. A second copy ignores it by design, and reported nothing. And at its lowest
share the backstop could not step down, took the unchanged p99 for another cause, made it the baseline, and returned to the full rate.

Both now count as a conflict, which raises the alarm and holds the backstop. `TestSecondCopyOverTheLatencyBudgetReportsIt` and
`TestThirdCopyOverTheLatencyBudgetKeepsItsLowestRateAndReportsIt` fail without the fix. They use a modelled link.

**Cost.** Third copies stay at a quarter of the spare rate for as long as the p99 exceeds its budget. The deadline's floor still applies.
Second copies still exceed the budget, since they end refused writes.
