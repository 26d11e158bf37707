# An ended approval makes `diagnose --keys` call deleted keys safe (row 326)

**Found by** an independent test of the fixes of rows 303 and 313. A block was approved, and a restore or a rebuild lost its report. An approval of
another block then ended without a deletion. The lookup exited with 0, and called 38 of 38 deleted keys safe.

**Cause.** `findMissingReports` compared the number of accepted blocks with the number of blocks in the stored approvals. An ended approval stays in the history
and leaves the record, so it cancelled a block without a report. So did a block that was approved twice. Replay and purge use the same result.

**Fix.** Each accepted block must itself be in a stored approval.

**Tests.** Three cases of `TestRecordBoundsTheApprovalsThatItsHistoryLacks`. On real processes the lookup now exits with 3 and calls 0 of 38 keys safe,
after a restore and after a rebuild.

**Cost.** A sort of the history's blocks in each lookup.
