# After a rebuild, a restored cluster calls the writes of a later restore safe (row 334)

**Found by** an independent test of the fix of row 330, on real processes. One archive was restored twice, and the second cluster took 40 writes. After
`meta rebuild --gone` on the first, `diagnose --keys` there called all 40 receipts safe. Before the rebuild it called none safe.

**Cause.** The lookup takes every ballot from the restore's fence to the record's ballot as the cluster's own. The rebuild skips at least 2^24 terms, which
include those of any restore in the next 48.5 days.

**Fix.** Each rebuild of a restored cluster adds the terms between the highest heard one and its own to `RestoreSource.SkippedTerms`. Every node stores that with the
definition, so it outlasts the next loss of the metadata. The lookup puts the receipts of those terms at risk.

**Test.** `TestRebuiltClusterMatchesWritesOfALaterRestore`. On real processes, 40 of 40 receipts of the later cluster are at risk after the rebuild.

**Cost.** Two integers in the definition for each rebuild. A write of a term that only unheard nodes had seen stays at risk in the lookup, even if they return with it.
