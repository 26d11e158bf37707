# A lost last segment goes unnoticed

**Found by** an independent test of the operator's tools. With an idle partition's newest segment deleted, `archive verify` and `restore` exited with 0,
and 252 of 1,000 synced writes were absent.

**Cause.** No other object recorded the partition's end. Later batches listed the partition as served, and so confirmed the shorter history.

**Fix.** Each batch has the ballot and decree that every served partition has reached. A history that ends before that has a gap.

**Test.** `TestVerifyAndRestoreReportAMissingLastSegment`.

**Cost.** Up to 19 bytes for each served partition in each batch, and one more envelope for a reader. Batches of earlier programs reveal no such loss.
