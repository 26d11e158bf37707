# Row 6305: `diagnose` advised an approval once `archive verify` passes, which it could not

**Found by** an independent test of the operator's tools.

**Symptom.** Marks showed that the archive had every write of a dead partition. `verify` counted 0 damaged objects, and exited with 3 until the approval. An operator who obeyed kept the partition dead.

**Cause.** The archive of a dead partition has a gap until now, since `verify` does not know the marks.

**Fix.** The advice asks for 0 damaged objects, which is all that the marks leave open.

**Test.** `TestRangeFromMarksIsRankedByItsExactSize`. On real processes `verify` meets that condition, and the approval loses no key.

**Cost.** None.
