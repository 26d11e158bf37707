# `diagnose --keys` called lost writes safe

An independent test of the operator's tools found two cases.

## Empty CSV columns (302)

`parcel:17,,,` was looked up as a key with three commas, so 55 of 63 lost keys were reported safe. A key that
ends in a comma or a semicolon is now refused, and needs `--escaped` and a Go escape. Test: `TestKeyFileRefusesEmptyReceiptColumns`.

## A restored cluster (303)

- **Cause.** A restored cluster has none of its source's loss reports, and no report of the writes that the restore omits. `findMissingReports`
  skips the seals of a restore, so nothing bounded either.
- **Fix.** The record still has the source's seals and the seal of the restore. The leader lists them, and a receipt of the source matches unless they keep it.
  A key without a receipt always matches. This needs no new stored field, so it also covers clusters that were restored earlier.
- **A second cause.** The new cluster's first term was only about two above the archive's last. A source that went on for two elections gave receipts that
  looked like the new cluster's. A restore now skips 10,000 terms. Two tests that need a source with higher ballots than the new cluster's skip terms too.
- **Tests.** `TestRestoredRecordBoundsLossesOfItsSource`, `TestKeyLookupMatchesWritesThatARestoreOmits`.
- **Cost.** Ballots of a restored cluster start above 10^10. A lookup without receipts needs `--since` there.
