# `diagnose --keys` called lost writes safe

An independent test of the operator's tools found two cases.

- **Empty CSV columns (302, fixed).** `parcel:17,,,` was looked up as a key with three commas, so 55 of 63 lost keys were reported safe. A key that
  ends in a comma or a semicolon is now refused, and needs `--escaped` and a Go escape. Test: `TestKeyFileRefusesEmptyReceiptColumns`.
- **A restored cluster (303, open).** `NewRestoredRecord` resets `LostThrough`, and `findMissingReports` skips the seals of a restore, so nothing
  bounds the source's approved losses or the writes that the restore omits. No fix has been tried. One would match each receipt whose ballot is
  below the restore's fence and whose decree a seal voids. Test: `TestRestoredRecordBoundsLossesOfItsSource`.
