# Row 4507: thousands of pops or samples in one transaction exceed the limit on reads (open)

**Found by** an independent comparison with Valkey.

**Symptom.** A `MULTI` with 2,400 `ZPOPMAX`, or with 4,800 `SRANDMEMBER`, answers `ERR` and has no effect. Half as many work, and so does one command with a count.

**Cause.** Each range counts the transaction's earlier deletes that it passes, and each sample reads 32 members. That work is real, and the limit keeps it shorter than a lease. No fix was tried.

**Test.** `TestManyPopsFromTheEndOfASortedSet`, as an expected failure.
