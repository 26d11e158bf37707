# Row 6304: `archive verify` advised `--remove-damaged` where that removes nothing

**Found by** an independent test of the operator's tools.

**Symptom.** The advice was the same for a gap without a damaged object, for a file with a bad sector, which the flag never deletes, and right after the flag had removed every damaged object.

**Cause.** It was one fixed sentence.

**Fix.** It names only the steps that the findings need, and says that they need the cluster that has written the archive.

**Test.** `TestRepairNamesOnlyTheStepsThatHelp`. The advice before and after a removal was confirmed on real processes.

**Cost.** None.
