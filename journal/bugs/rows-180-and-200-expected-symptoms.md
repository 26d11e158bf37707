# Two tests expected their symptoms (rows 180 and 200, open)

**Found by** a review of the tests' history.

| Row | Symptom | What had changed | Why it is open |
| --- | --- | --- | --- |
| 180 | On full disks without room for a merge, `EXPIRE` answers `TRYAGAIN` until keys are deleted | 48ce25d0 keeps an `EXPIRE` from taking the space of its merge, and asserted the refusal | An `EXPIRE` writes its value again. One that does not needs a new kind of record in the tables |
| 200 | A copy that has missed a merge needs space for both sets of tables, or stays behind | 6ebb1b21 shows that the copy moves to a node with space, and asserted that it stays behind without one | It would have to delete its old tables first, which may be the last ones if the other two copies then fail |

Both are expected failures again: `TestDeletesFreeAFullClusterThatHasNoRoomForAMerge` and `TestCopyWithoutSpaceForItsMergedTablesRaisesAnAlarm`. Neither loses a write.
