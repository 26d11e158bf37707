# Row 3304: the summary of an older table's blocks counted as a missing report

**Found by** the author of the fix of [row 2309](row-2309-summary-counts-as-a-missing-report.md), of which it is the rest. It was reproduced in simulation.

**Symptom.** As in that row, if the blocks are of a table from before a forced rebuild or a restore.

**Cause.** Neither the summary nor the record tells such a block from one whose report the rebuild has removed, so the answer erred toward risk.

**Fix.** When an approval of blocks is stored, its report still names them all. The leader then notes in it whether the history has the report of every accepted block. Only a further rebuild or the limit of 64 approvals can end that.
Storing the blocks' identifiers in the summary was not built, since a summary must have a bounded size.

**Tests.** `TestSummarizedApprovalOfARestoredTableIsNoMissingReport` and `TestSummarizedApprovalIsNoMissingReport`, with the mutants in `summarized_blocks.yaml`.

**Cost.** One byte in each approval. It holds for the approvals of cluster version 5.
