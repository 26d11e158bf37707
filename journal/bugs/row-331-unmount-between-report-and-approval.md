# A directory that is unmounted between a report and its approval lets archived keys be deleted (row 331)

**Found by** an independent test of the fixes of rows 313 and 315. A report had no warning. The store then became an empty mount point on every node, and the approval
deleted 38 keys that the archive held.

**Cause.** The report that says "the archive was NOT found" had the same token as the one without a warning, and an empty listing is no failure.

**Fix.** That report's token ends in `-noarchive`. While no node finds a position in the directory, the leader and the dry run refuse an approval of blocks without the suffix.
[Row 320](row-320-unmount-after-an-approval.md) covers a mount that is lost later.

**Tests.** `TestReportWithoutAWarningIsRefusedOnceNoNodeFindsTheDirectory`. On real processes 38 keys were lost before the fix, and none after it.

**Cost.** A directory that really is empty needs the suffix too. Like the suffix, the fix needs cluster version 3.
