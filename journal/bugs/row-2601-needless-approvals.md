# Row 2601: intact disks cost approvals or time after a rebuild

**Found by** independent tests of the metadata service, of the documented limits, and of a record of requests.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A decommissioned node that started first prevents the proof | It is no holder, so it applied an entry that no disk stores, and any such disk contradicted the log | Only a disk with a copy can have served a read under that entry | `TestRetiredNodeThatStartsFirstCostsNoProof` |
| Two retired nodes delay each proof by the isolation timeout | Every name that did not answer counted as a possible server | A decommissioned node without a copy does not | `TestRetiredNodesDoNotDelayAProvenRebuild` |
| A copy of the discarded branch stops its partition after the approval | It compared its entries only with the kept branch's earlier approval | Entries from the start of a pending report go to quarantine with a lasting alarm | `TestCopyThatTheReportOfAForcedRebuildCoversStopsNothing` |

**Cost.** None.

Two further cases have their own files: [an intact disk that a proof has not heard](row-2601-intact-disk-stays-a-witness.md), and [the order of the nodes](row-2601-order-of-unheard-nodes.md).

**Open.** A disk that a proof has not heard still starts a new generation if it has applied an omitted record, such as the seal of a lone reader. Its copy may have been clipped, and a generation covers
the whole disk. Keeping the other copies as witnesses needs a generation for each copy. A node that has applied an unconfirmed entry which it could not hold also prevents a proof. So do two unconfirmed branches of one epoch, each with a lone
reader, as in seed 157 of the random restores: keeping either would undo what the other has served. None of these loses a write.
