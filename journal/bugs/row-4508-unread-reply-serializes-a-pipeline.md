# Row 4508: an unread reply of 8 MiB made a pipeline run one command at a time

**Found by** an independent test of the fix of [row 3502](row-3502-bulk-load-refused-without-a-fault.md), which had caused it.

**Symptom.** A client sent an `MGET` of 16 MiB and 60,000 `SET`s before it read. The pipeline ran at 1,300 commands a second, and the node closed the connection after 20 s.

**Cause.** The replies that a blocked write held counted toward the new limit on unanswered commands.

**Fix.** They no longer count.

**Test.** `TestUnreadRepliesAreNoUnansweredCommands`. The test's script passes in both forms.

**Cost.** None.
