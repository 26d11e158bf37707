# `recover --dry-run` accepts a token that the real run refuses

**Found by** an independent test of the fix of row 313. With `-noarchive` appended to the token of a report without blocks, the dry run exited with 0 and the real run with 1.

**Cause.** The dry run removed the suffix from every token. The leader takes it only for a report of blocks.

**Fix.** The dry run applies the leader's rule.

**Tests.** `TestDryRunOnlyDiagnoses`, `TestDryRunNeedsTheWaiverForAnEmptyDirectory`. On real processes both runs now exit with 1.

**Cost.** None.
