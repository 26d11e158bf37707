# Row 5408: the collections of a contradicted checkpoint could get no outcome

**Found by** the test of [row 5407](row-5407-contradiction-undoes-a-write-without-a-record.md).

**Symptom.** If the partition had passed the decree of the quarantined checkpoint before the approval, the replay listed none of its lost collections, counters or transactions.

**Cause.** A checkpoint yields to an item whose log starts within the best copy. The best copy of a contradiction is the present history, so the checkpoint yielded to its own item.

**Fix.** That log must also start before the first lost decree.

A comparison with Valkey then found keys without an outcome whose lost delete a merge had erased, and which a write before the approval had extended. The primary now decides those like any write with an inheritance.

**Tests.** `TestReplayOfAContradictionUndoesNoWriteWithoutARecord` and `TestErasedDeleteOfAContradictionIsListedAfterALaterWrite`.

**Cost.** If such a checkpoint may lack deletes, each string that was created before the approval needs a review.
