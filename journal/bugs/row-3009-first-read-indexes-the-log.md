# Row 3009: the first read after a failover indexed the whole log at once

Found by an independent test of the data types on real processes.

**Symptom.** After the crash of a primary, one `SISMEMBER` on a recently written set of 500,000 members made both survivors lose their leases. Four other partitions became read-only.

**Cause.** A backup builds no index of its log, and a list that is only appended to is never sorted. The first transaction did both on the event loop, outside its limits.

**Fix.** A run indexes and sorts at most 32,768 operations. If it needs more, it is void like one that has missed a record, stores no verdict or hint, and starts again in a later iteration.

**Test.** `TestLongLogIsIndexedInSeveralRuns`, which also compares the replies with the reference.

The index of plain reads had the same fault ([row 3015](row-3015-first-get-indexes-the-log.md)).
