# Row 3004: two small reads exceeded the limit on reads

Found by an independent test of the data types.

**Symptom.** `HRANDFIELD` of a hash with values of 600 KB answered `ERR`. So could `HGETALL` of ten fields, just after `HDEL`s of 9,990 flushed ones of 4 KB.

**Cause.** The first read a sample of 32 values. The second loaded the stored elements that the log deletes.

**Fix.** The sample of a hash grows by 8 fields, and ends above 1 MiB. A load that exceeds its limit is repeated with only what the commands need: without the elements that the log replaces, and without those that it takes in advance.
If the log's index is reset meanwhile, the request drops such pages.

**Tests.** `TestRandomFieldOfLargeValues`, `TestSampleOfAHashHasDifferentFields` and `TestLoadOmitsTheElementsThatTheLogDeletes`. The test's script passes.

**Cost.** A choice among large values is less uniform. `HRANDFIELD` of an uncached hash can need a second load. A read that is really too large is loaded once more before its `ERR`.
