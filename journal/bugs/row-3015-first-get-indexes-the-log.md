# Row 3015: the first `GET` after a bulk load outlasted the lease

Found by an independent test of the log and the read path.

**Symptom.** After `MSET`s of 700,000 to 1,500,000 small keys in one partition, one `GET` took 0.5 to 1.5 s of CPU time on each successive primary, and 2 to 8 of 8 partitions failed over.

**Cause.** `keyIndex.findVersion` indexed the whole log in one call. So did the index of receipts, for the first retry after a failover.

**Fix.** Both indexes of all replicas of a node share a budget of 32,768 operations, which only a later iteration of the event loop renews. A read, a conditional write or a retry that finds
its index incomplete waits, and starts again. A budget for each call would not do: a pipeline of 50 reads would still index everything in one iteration. Indexing at each append would cost
every backup and every blind write, and would still leave the log after a restart.

**Tests.** `TestFirstPlainReadOfALongLog` and `TestRequestsIndexALongLogInSeveralIterations`. On real processes with 1,500,000 keys, the `GET` was answered after 1.3 s, and 1.4 s after a crash
of the primary. No partition was reconfigured.

**Cost.** None. The first read still waits for the index.
