# `meta rebuild --force --keep` lost the reports of the kept branch

**Problem.** On real processes with every node heard, keeping the branch with the lower term gave `missing_reports`, and `quarantine replay` failed.
`diagnose --keys` still put all 110 lost receipts at risk, because the record bounds the missing reports.

**Cause.** The forced rebuild used the logs that a proof needs: those of the highest epoch, without one that ends before a confirmed revision. The other
branch's confirmed revision, or its higher epoch, excluded the kept log.

**Fix.** With `--keep`, the rebuild also fetches every maximal log of the named node's epoch. The proof uses the same logs as before. Removing the filter
for all rebuilds was rejected: it changes the candidates of a proof, and misses the lower epoch. The same run then had no missing report.
