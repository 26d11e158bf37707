# A report after a metadata rebuild began above lost writes

**Found by** the rollback schedules of the simulation, through the clients' history. The check of each report had compared only decrees, and missed it.

**Symptom.** A former primary had two unacknowledged entries. A seal voided them, and acknowledged writes reused their decrees. The metadata and the two
other disks were then lost. The report began after the former primary's log, so it called those writes safe, and the approval lost them.

**Cause.** A survivor's log is clipped by the seals of the record, and a rebuilt record lacks those that only unheard nodes have.

**Fix.** The report of a rebuilt record begins after the highest decree that is known to be committed. The approval still keeps the later entries, which
are usually acknowledged. Dropping them was the other option: it would lose writes in the common case to be exact in the rare one.

**Test.** `TestReportAfterARebuildCoversTheDecreesThatALostSealHasReused`.

**Cost.** The range has a few more decrees, and `from_time` can be as early as the last checkpoint. `first_decree` can be at or below `best_copy`;
there only the receipts with a higher ballot are at risk. A first version called the kept writes lost too, which the promise check refused. A kept entry may be one whose client was told that it failed (row 255).

## It also ended below them

An approval after a rebuild moves the decrees past 2^40. A second rebuild heard no copy that knew of it, and its report again ended at 2^40, below every write since.

Each rebuild without a node skips 100,000 terms, and every node knows the term. A suspended record's limit is now at least 2^44 for each earlier such rebuild
(`TestSecondRebuildReportsTheDecreesAboveTheFirstApproval`). If no heard node has seen the first rebuild, nothing can tell.
