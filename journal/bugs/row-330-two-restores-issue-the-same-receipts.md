# Two restores of one archive issue the same receipts (row 330)

**Found by** an independent test of the fix of row 303. An archive was restored, the new cluster took 40 writes and was abandoned, and the archive was restored again.
The second cluster issued the same 40 receipts, and `diagnose --keys` called the 40 lost writes safe.

**Cause.** A restore started a constant 10,000 terms above the archive's.

**Fix.** It derives its terms from the wall clock, with the function that a rebuild without a node uses.

**Tests.** `TestKeyLookupMatchesWritesOfAnotherRestore`. On real processes the lookup now exits with 3 and calls 0 of 40 keys safe. The tests that need a source
with higher ballots than the restored cluster skip more terms than before, and still assert that order.

**Cost.** The ballots of a restored cluster have about 15 digits. If it is later rebuilt without a node, so do the decrees at risk.

**Limit.** The clock gives four terms a second. Two restores can share ballots if their leaders' clocks differ by less than 250 ms for each term that one of the clusters uses.
As in row 346, the clocks count only modulo 48.5 days if they are behind the archive's terms.
