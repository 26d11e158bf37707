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

## A clone that reaches the store late

A clone that could not reach the store before such an event has no marker. So the evidence itself must outlast the event (`TestCloneThatReachesTheStoreLateIsRefused`).

| Event without the store | Evidence |
| --- | --- |
| An approval after a recovery | The record keeps the proven seals that precede an approved one, in `ProvenEnds`. No approval gives up an entry that one of them has made void. This also refuses a clone of an idle, approved partition, whose first seal inherited the approval |
| A proven rebuild | The archive's last entry has a ballot that the lineage lacks. A write needs a confirmed ballot, so this refuses no cluster for a leadership that was never confirmed |

**Cost.** At most eight small elements in the record of a partition that has had an approval, from cluster version 5.

**What stays open** (`TestCloneWithoutEvidenceTakesTheArchive`).

- The clone's first recovery is an approval whose report could not read the archive. **No fix exists:** its members and disks are those of the original after it has lost the same disks, and the test runs both.
  The archive must follow that original, or a restore would return the writes that the approval has abandoned. The report warns that it abandons archived writes. The same holds for a forced rebuild.
- The clone has had four recoveries with writes between them, so the seal that excludes the archived entries is pruned. An original whose store was down for as long has the same record. Refusing every end that the record cannot
  show to be valid would therefore stop the archive of such an original for good. Pruned seals could join `ProvenEnds`, but that only raises the count, and enlarges every record. A fix needs the leader to prune no seal before the archive
  has it, which is unbounded while the store is down.
