# Row 6304: `archive verify` advised `--remove-damaged` where that removes nothing

**Found by** an independent test of the operator's tools.

**Symptom.** The advice was the same for a gap without a damaged object, for a file with a bad sector, which the flag never deletes, and right after the flag had removed every damaged object.

**Cause.** It was one fixed sentence.

**Fix.** It names only the steps that the findings need, and says that they need the cluster that has written the archive.

An independent test found two mistakes in the first form. It advised the deletion of a file with a bad sector before any scrub, although that file may have the last copy of another block.
And it took a missing lineage for such a file.

**Test.** `TestRepairNamesOnlyTheStepsThatHelp`. The advice before and after a removal was confirmed on real processes.

**Cost.** None.
