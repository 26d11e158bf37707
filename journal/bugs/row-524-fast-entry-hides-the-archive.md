# An entry with a fast timestamp hides the archive from a rebuild (row 524, closed later)

**Found by** an independent test of the fix for [row 521](row-521-archived-approval-clips-later-writes.md), on real processes. A primary prepared one write while all clocks were
10 minutes ahead. After an approval and 500 archived writes, the metadata and the current copies were lost. The rebuild heard that primary, and the next approval gave up the 500 writes.
They were in the report's range, and the report said that the archive holds another history.

**Cause.** That fix ignores an archive whose approval excludes a heard entry of a later wall time.

**Open.** No fix was tried. Row 521's fix stays, because without it writes are lost outside the report.

**Test.** `TestEntryWithAFastClockHidesTheArchiveFromARebuild`, an expected failure that shows with three of four seeds.
