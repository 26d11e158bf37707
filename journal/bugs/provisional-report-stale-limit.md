# A provisional report ended at an outdated decree limit

**Found by** an independent test of the tools. With only a backup running, `diagnose` said "At risk: no decree" and `keys_complete`, while 500 acknowledged writes were missing.

**Cause.** A limit that is raised within an epoch goes only to the primary. `diagnose` without a member, and `inspect`, took a backup's record as the bound.

**Fix.** Without the primary's evidence, both raise the limit by 2^40, as a metadata rebuild does.

**Test.** `TestReportFromABackupsRecordCoversDecreesAboveItsLimit`. `TestInspectDecidesAndChangesNothing` expected the backup's limit, and now expects the wider one.

**Cost.** Such a report has no useful upper bound.
