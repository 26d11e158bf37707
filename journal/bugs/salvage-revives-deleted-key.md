# A second salvage restored a deleted key

**Found by** an independent test of the fix in [salvage-exceeds-manifest.md](salvage-exceeds-manifest.md), which caused it.

**Symptom.** A table with only a `DEL` was lost on every copy and salvaged. After a merge and a second salvage, the key had an old value, without a report.

**Cause.** `FillGap` dropped a filled gap that overlapped no older layer. That gap was the only record of the delete. A merge of the older tables on both
sides then spanned the key with a `Through` before the delete, so a checkpoint from between the `SET` and the `DEL` counted as current.

**Fix.** The gap stays if it lies anywhere between the smallest and the largest key of the older layers. No merge of those can exceed that span, and
a merge with a newer table takes that table's `Through`.

**Cost.** A manifest keeps some more gaps until the next full merge.

**Test.** `TestSecondSalvageDoesNotRestoreAKeyThatTheFirstFoundDeleted`.
