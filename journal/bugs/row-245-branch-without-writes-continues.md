# A branch without writes outranked the one with all writes (row 245)

**Found by** an independent test. After an unapproved rebuild, the members' own disks served 120 writes across five restarts. The next rebuild offered only decree 20 of 161.

**Cause.** The common seal is pruned, so neither branch covers the other, and `getRank` preferred the one that the halted log lacks.

**Fix.** A branch ranks lower if its entries may all be in the pruned part of another branch's history. That other branch certainly has entries that the first lacks,
so keeping it may lose nothing. This proves no prefix, so the partition still stops, with a report of the shorter branch.

**The option that lost.** Ranking a suspended record below one that has served would miss an approved branch without writes, and would demote a suspended record
that holds the longer history.

**Tests.** `TestRebuildKeepsTheBranchThatHasPrunedTheCommonSeal`, `TestBranchThatPrunedTheCommonSealOutranksItsPossiblePrefix`. On real processes, the report
started at decree 21 of 120 writes. Now it ends at 20, and all 120 are served after its approval.

**Cost.** If a lost branch has writes of its own, and a restored one has more, has pruned the common seal and has checkpointed past them, the restored one now continues.
The report then has the lost branch's writes.
