# Row 4507: thousands of pops or samples in one transaction exceed the limit on reads (open for samples)

**Found by** an independent comparison with Valkey.

**Symptom.** A `MULTI` with 2,400 `ZPOPMAX`, or with 4,800 `SRANDMEMBER`, answered `ERR` and had no effect. Half as many worked, and so did one command with a count.

**Cause.** Each range passed, and counted, the transaction's earlier deletes, so the pops took quadratic work. Each sample reads 32 members.

**Fix.** A run remembers the last entry that `ZPOPMAX` has removed, and its later ranges end there until it adds a higher one.

**Tests.** `TestManyPopsFromTheEndOfASortedSet` and `TestManyPopsFromTheEndOfAStoredSortedSet`.

**Open.** The reads of the samples are real work, and the limit keeps a run shorter than a lease. Fewer members for each would make the choice less uniform, and reusing them would repeat results. Neither was built.
`TestManySamplesOfASet` is the expected failure.
