# Row 4502: a read whose ranges missed the cache outlasted the lease of each primary

**Found by** an independent test of the clients.

**Symptom.** `SINTER` with one flushed set named 60,000 times, or a `MULTI` of 30,000 `SMEMBERS`, made its primary miss its lease, and the retry did the same to the next.

**Cause.** A range that misses has first copied up to 64 KiB from the cache, and its elements in the log. It then reads as empty, so none of that counted toward the limits.

**Fix.** A run counts the elements that it has visited for missed ranges. Beyond the limits of a transaction, its further ranges read as empty at once. It has a miss, so it runs again in any case.

**Test.** `TestRunThatHasMissedVisitsABoundedNumberOfElements`. In both forms of the test's script, no node is declared down, and the longest `SET` of other clients takes 0.16 s.

**Cost.** A transaction near the limits can need one more load. The deleted records that a successful range passes still count toward no limit.
