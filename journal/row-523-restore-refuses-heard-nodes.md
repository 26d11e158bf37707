# A restore after a rebuild can end healthy nodes (row 523, open)

**Found by** an independent test of [row 423](row-423-heard-node-returns-with-later-writes.md), on real processes with slow links. During a restore into an empty cluster that had had
`meta rebuild --gone`, two nodes exited as if they had run under the replaced service. Nothing was lost.

**Cause**, by reading. A restore raises the term offset too, so the term of a heartbeat in flight seems to precede the rebuild.

**Open.** `hasRunUnderReplacedService` should not apply to the offset of a restore. Two simulations that dropped the leader's messages made the restore fail before the race,
so that change was left out, and no test shows the bug.
