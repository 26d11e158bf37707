# A metadata rebuild heard a node that had lost log records

**Found by** an independent test of the fixes. Bad sectors had taken a node's newest partition record. `meta rebuild --gone` took the older
record as complete, and 45 of 101 writes read nil.

**Cause.** A disk counted as whole if it continued its generation, which a log with bad sectors does. For a mostly unreadable file, the
[read-only run](row-131-unreadable-log-file.md) had introduced this: such a node did not start before.

**Fix.** Such a node reports no run to a rebuild until an assignment has replaced its records. Until then it does not rewrite its log, so a
restart finds the hole again. A read-only run stores no assignment, and is never heard.

**Tests.** `TestReadOnlyRunIsUnheardInARebuild` and `TestLogWithLostRecordsIsUnheardInARebuildUntilItsNextAssignment`.

**Cost.** If a node loses both copies of a log record together with the metadata, its partitions need an approval.

The leader checks this too, for each partition. A member whose log has lost records counts as missing in the rebuild, when it returns, and in the rule
`all_copies` (`TestMemberThatHasLostLogRecordsMayHideALaterWriteSet`).
