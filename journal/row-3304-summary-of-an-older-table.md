# Row 3304: the summary of an older table's blocks counts as a missing report (open)

**Found by** the author of the fix of [row 2309](row-2309-summary-counts-as-a-missing-report.md), of which it is the rest. Only a unit test has shown it.

**Symptom.** As in that row, if the blocks are of a table from before a forced rebuild or a restore.

**Cause.** Neither the summary nor the record tells such a block from one whose report the rebuild has removed, so the answer errs toward risk.

**No fix was tried.** The summary would have to identify its blocks, which changes the stored history.

**Test.** `TestSummarizedApprovalIsNoMissingReport`, as an expected failure.
