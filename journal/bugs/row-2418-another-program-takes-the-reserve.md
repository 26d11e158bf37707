# Another program takes the reserve (row 2418, open)

**Found by** a review of the journal.

**Symptom.** The reserve is only free space. If another program fills two disks of a partition, that refuses deletes too, until the space is freed. No acknowledged write is lost.

**Attempt.** A ballast file was tried by a script, on three real nodes with 200 MB of tmpfs each. It allocated 24 MB, filled the rest with another file, removed the ballast, and deleted 10,000 keys.

| The other program | Deletes |
| --- | --- |
| Without a ballast | All refused |
| Stops at its first `ENOSPC` | All succeeded, 15 s after the release |
| Writes again every 0.2 s, as a log does | All refused: it took the released space first |

**Why it is open.** A file system cannot hand freed blocks to one program. The ballast helps only against a program that has stopped, and it must stay allocated until the disk is completely full, so every
measurement of free space and every `ENOSPC` of the node's own writes would have to account for it. A complete fix writes tables only into files that the node has allocated earlier, and recycles those. Neither was built.
Give each node a file system of its own.

**Test.** `TestDeletesAfterAnotherProgramHasTakenTheReserve`, an expected failure.
