# Row 3004: two small reads exceed the limit on reads (open)

Found by an independent test of the data types.

**Symptom.** `HRANDFIELD` of a hash with values of 600 KB answers `ERR`. So can `HGETALL` of ten fields, just after `HDEL`s of 9,990 flushed ones of 4 KB.

**Cause.** The first reads a sample of 32 values. The second loads the stored elements that the log deletes. No fix was tried.

**Test.** `TestRandomFieldOfLargeValues`, as an expected failure.
