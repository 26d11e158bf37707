# Row 3015: the first `GET` after a bulk load outlasts the lease (open)

Found by an independent test of the log and the read path.

**Symptom.** After `MSET`s of 700,000 to 1,500,000 small keys in one partition, one `GET` took 0.5 to 1.5 s of CPU time on each successive primary, and 2 to 8 of 8 partitions failed over.

**Cause.** `keyIndex.findVersion` indexes the whole log in one call. No fix was tried: plain reads have no way to continue in a later iteration.

**Test.** `TestFirstPlainReadOfALongLog`, as an expected failure.
