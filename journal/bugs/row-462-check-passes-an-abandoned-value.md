# `salvor check` passed reads of an abandoned value (row 462)

**Found by** an independent test, on real processes. A write that was approved as lost was read again after a later write of its key, and `check --loss-report` passed.
An unrecorded `SET` stood in for a stale copy.

**Cause.** The checker removed a put at risk together with every read of its value.

**Fix.** The put stays in the history if its value is read after a later acknowledged put or delete that no report covers.

**Open (row 465).** Without a later write, reads may still alternate between the kept and the abandoned value (`TestLossReportToleratesAnAlternatingValue`).
One return is legal, since `quarantine replay` causes it. No fix was tried for a second loss after that.

**Cost.** The checker sorts the writes of each key of a partition with a report.

**Test.** The cases "abandoned value" of `TestLossReportToleratesExactlyItsLosses`. The first case now exits with 1.
