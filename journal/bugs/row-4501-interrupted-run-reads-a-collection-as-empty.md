# Row 4501: a transaction could read a stored collection as empty

**Found by** reading `kv/table_reads.go` for row 4502, and then shown on real processes.

**Symptom.** A set `a` had 5,000 flushed members and one in the log, and a set `b` 48,000 in the log. After a failover, `SUNIONSTORE d a b` stored 48,000 members and reported success. Any command or transaction
that lists one collection and then uses another with over 32,768 unindexed operations could do the same.

**Cause.** The run missed the range of `a`, and then stopped to index the log of `b`. That dropped its list of misses, but kept the page that was to be loaded. The next run took the page for one that it had already missed,
read it as empty, and ended with no miss, so it counted.

**Fix.** A run that drops its misses also drops the pages that were not loaded.

**Test.** `TestRangeThatAnInterruptedRunHasMissedIsLoaded`, and the mutant `interrupted_run_forgets_its_missed_pages`. On real processes the command now stores 53,001.

**Cost.** None. No release has the bug.
