# A later approval hides a report that `meta rebuild` has lost (row 451)

**Found by** an independent test of the operator's tools, on real processes. A damaged entry was approved, the metadata was rebuilt, and a second approval
followed without a write in between. `diagnose --keys` called the lost receipt safe, and a purge deleted its last copy.

**Cause.** `findMissingReports` looked for an approved seal below the stored approvals, but the second seal had subsumed the first. It also
ignored pruned seals, and let one stored approval of a contradiction stand for all.

**Fix.** Each range of `LostEntries` and each approved contradiction must itself be in a stored report. After a rebuild, a restore or 64 approvals, a report also counts as missing if:

- an approved seal was pruned, or `LostEntries` is full; or
- the oldest stored report does not reach the decree limit, may have subsumed a seal from before the history, and a later approval has a higher point.

`Seal.ApprovalTime` was rejected as evidence of the last case: an approval of an open partition overwrites it.

**Tests.** `TestStoredApprovalHidesNoMissingReport`. On real processes the receipt is at risk, and replay and purge exit with 1 (3 of 3 runs).

**Cost.** The two listed cases can put intact receipts at risk, and make a purge need `--force`.

**Limit.** By reading: a record keeps 8 contradictions, so it cannot bound an older one whose report is lost too. The purge's comparison (row 450) does not need that bound.
