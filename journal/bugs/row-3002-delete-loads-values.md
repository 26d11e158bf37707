# Row 3002: `DEL` and `EXISTS` of large flushed values were refused

Found by an independent test of the data types on real processes. 3dd9de4 did not have it.

**Symptom.** `DEL` of 40 keys of 1 MB in one partition answered `ERR` once the values were in a table.

**Cause.** The keys of one partition form a transaction, whose load kept each value, up to 32 MiB.

**Fix.** A load drops the value of a key that is only deleted, watched, or tested for its existence, type or expiry.

**Test.** `TestCommandsLoadNoUnusedValue`.
