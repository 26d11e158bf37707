# After a rebuild, a restored cluster calls the writes of a later restore safe (row 334, open)

**Found by** an independent test of the fix of row 330, on real processes. One archive was restored twice, and the second cluster took 40 writes. After
`meta rebuild --gone` on the first, `diagnose --keys` there called all 40 receipts safe. Before the rebuild it called none safe.

**Cause.** The lookup takes every ballot from the restore's fence to the record's ballot as the cluster's own. The rebuild skips at least 2^24 terms, which
include those of any restore in the next 48.5 days.

**Not fixed, and not attempted.** The lookup needs the range of terms that each rebuild has skipped, and the restored history has no field for it.

**Test.** `TestRebuiltClusterCallsWritesOfALaterRestoreSafe` is an expected failure.
