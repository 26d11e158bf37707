# Row 5408: the collections of a contradicted checkpoint could get no outcome

**Found by** the test of [row 5407](row-5407-contradiction-undoes-a-write-without-a-record.md).

**Symptom.** If the partition had passed the decree of the quarantined checkpoint before the approval, the replay listed none of its lost collections, counters or transactions.

**Cause.** A checkpoint yields to an item whose log starts within the best copy. The best copy of a contradiction is the present history, so the checkpoint yielded to its own item.

**Fix.** That log must also start before the first lost decree.

**Test.** `TestReplayOfAContradictionUndoesNoWriteWithoutARecord`.

**Cost.** None.
