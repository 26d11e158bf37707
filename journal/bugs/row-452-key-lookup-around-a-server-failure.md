# The key lookup calls damaged keys safe as their server fails or starts (row 452)

**Found by** an independent test of the fix of row 333, on real processes with `lease=10s`. For 0.1 to 0.2 s before a paused lone reader counted as dead, `diagnose --keys`
called 36 of 36 `DAMAGED` keys safe and exited with 0. For 1.3 s after the reader's restart it did the same, with exit code 3.

**Cause.** A report of a lost block expires after one lease, and a silent node is live for slightly longer, so the diagnosis asked nobody. After the restart the
partition was in the diagnosis, with evidence that lacked unread files, and the lookup trusted every diagnosed partition.

**Fix.** For `diagnose`, `status` and `partitions`, and so for the guards that read them, an expired report still counts if its server has been silent since half a lease before the
expiry. Planning is unchanged. The lookup also puts a diagnosed partition at risk if its server or one of its survivors is unresponsive.

**Tests.** `TestSilenceOfAServerEndsNoReportOfALostBlock`, `TestKeysOfADiagnosedPartitionWithIncompleteEvidenceAreAtRisk`. On real processes, 0 of 873 lookups
with a pause and 0 of 881 with a restart call the keys safe (3 runs each).

**Cost.** All keys of a dead or damaged partition count as at risk until its restarted copies have read their damaged files.
