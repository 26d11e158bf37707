# Without a quorum, `diagnose` calls a stale copy proven (row 5202)

**Found by** an independent test of an incident.

**Symptom.** One node was stopped, 100 writes followed, and the site lost power. With only that node running, `diagnose` said that only the quorum was missing, and `--keys` put no receipt at risk.

**Cause.** The newest reachable record counted as final. Row 2310 had fixed that for `inspect` alone.

**Fix.** Both use one rule. Without a leader, a partition with an absent member is `unproven`, with the cause `may_be_superseded`. Its keys are at risk, and
the absent members' disks are to be kept. The power-on plan omits them, since the members alone settle the question.

The first fix trusted the states of a quorum of members. An independent test showed that an empty member counted toward it, so that exception is gone.

**Test.** `TestProvisionalDiagnosisDoesNotProveACopyThatMayBeStale`.

**Cost.** Such a partition is usually complete, and its keys are listed until the quorum is back.
