# The triage advised approvals where a rebuild proves all (row 2306)

**Found by** an independent test of the status commands and the web page, on 3dd9de4.

**Symptom.** After a forced rebuild and the return of every node, `diagnose` spoke of stale or wiped copies and of approvals. A plain `meta rebuild` then proved all 16 partitions.

**Cause.** The triage inferred each cause from the survivors, and a suspended record has no witness.

**Fix.** The diagnosis has `suspended`. The triage, the advice of each report and the partition view name `meta rebuild` ahead of an approval.

**Tests.** `TestDiagnosisNamesTheRepeatedRebuild`.

**Cost.** None.
