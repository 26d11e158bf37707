# A refused clone takes the archive later (row 5204)

**Found by** an independent test of an incident. The test of the fix found the third path.

**Symptom.** A copy from disk images was rightly refused by the archive. After an ordinary recovery its `sync` passed, and a restore lacked the original's synced writes, with exit code 0.

**Cause.** Each check derived the refusal anew, from evidence that the clone's own progress removes.

| Event in the clone | Lost evidence |
| --- | --- |
| An approval | Its seal subsumes the unapproved one that had made the archived entries void, and its report was made from the clipped archive |
| A proven `meta rebuild` | Only lineages of one service epoch are compared |
| Several restarts | The seal is pruned |

**Fix.** The first refusal stores a marker for the clone's leadership. A lineage that has this leadership stays refused until a forced rebuild, whose reports cover other branches. A refusal for
the metadata concerns every partition. One for a seal concerns only the partitions whose archived end the record does not show to be valid, because a copy with memory shares its leadership with the original.
A copy that uploads an approved seal without a server now makes the same check.

Comparing the lineages of earlier epochs needs no marker, but would refuse a proven rebuild for good if a node had archived a leadership that was never confirmed. It was not built.

**Test.** `TestRefusedCloneStaysRefused`. On real processes the restore then had all of the original's writes: after the approval in one run, and after the rebuild in three.

**Cost.** One small object, and a listing when a new server's record does not show the archived end to be valid.

**Limit.** A clone that could not reach the store before such an event has no marker (`TestCloneThatFirstReachesTheStoreAfterAnApproval`). That stays open.
