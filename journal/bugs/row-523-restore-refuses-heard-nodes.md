# A restore after a rebuild ended healthy nodes (row 523)

**Found by** an independent test of [row 423](row-423-heard-node-returns-with-later-writes.md), on real processes with slow links. During a restore into an empty cluster that had had
`meta rebuild --gone`, two nodes exited as if they had run under the replaced service. Nothing was lost.

**Cause.** A restore raises the term offset too, so the term of a heartbeat in flight seemed to precede the rebuild.

**Fix.** The check ends with a restore, as does the comparison with the approvals for which it restarts a node.

**Test.** `TestRestoreAfterARebuildRefusesNoHeartbeat`. The race was not run again on processes.

**Cost.** None is known.
