# A branch without writes outranks the one with all writes

**Found by** an independent test. After an unapproved rebuild, the members' own disks served 120 writes across five restarts. The next rebuild offered only decree 20 of 161.

**Cause.** The common seal is pruned, so neither branch covers the other, and `getRank` prefers the one that the halted log lacks.

**Open.** No fix was tried. A candidate ranks a suspended record below one that has served.

**Test.** `TestBranchWithoutWritesOutranksOneThatPrunedTheCommonSeal`.
