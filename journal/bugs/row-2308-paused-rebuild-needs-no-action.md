# "No action is needed" under a paused rebuild (row 2308)

**Found by** an independent test of the status commands and the web page, on 3dd9de4.

**Symptom.** Every partition stayed dead, because `rebuild pause` stopped the copy from the archive, and `diagnose` called that a failover that needs no action.

**Cause.** Any dead partition without a loss report counted as failing over. That was as wrong for one whose copies all have local errors.

**Fix.** Both have a cause of their own, `awaits_resume` and `local_error`, with the next command. `recover --dry-run` no longer predicts the recovery of the first.

**Tests.** `TestDiagnosisNamesThePauseThatKeepsAPartitionDead` and `TestLocalErrorsAreNoFailover`.

**Cost.** None.
