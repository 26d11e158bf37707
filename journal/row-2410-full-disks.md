# Full disks stayed full (row 2410)

**Found by** an independent test of the core, on 3dd9de4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A salvage filled the primary's disk, and `DEL` answered `READONLY` | It fetched a donor's tables without a check of the free space | It waits until its inputs and outputs fit. An approval [stays pending](row-2121-silence-taken-for-absence.md) meanwhile |
| With a node down, deleting 15% of the keys freed nothing | The absent copy's pin ignored the weight of garbage on full disks | [Fixed after that release](row-750-garbage-reaches-the-reserve.md) |
| The same case then failed in its set-up, with every node up | See below | The reserve covers the unmerged runs, and values wait for a merge that would lose its space |

**The third cause.** A full merge stores the newer runs twice until its last step. The reserve assumed that they are a third of the tables at most. Merges are paced since 3dd9de4, so a writer of
40 MB/s put 142 MB above an oldest run of 18 MB, on a disk with 41 MB left. No merge could finish.

| Attempt | Set-ups that passed |
| --- | --- |
| None | 0 of 4 |
| The reserve includes the largest member's newer runs | 3 of 6. It takes effect after a heartbeat and an assignment, which is tens of megabytes too late |
| The primary also refuses values while the newer runs exceed the oldest, and half of the free space | 1 of 6. The writes then outran the second merge |
| It refuses them while a merge runs and the remaining growth of the oldest run, with the unflushed entries, exceeds the free space | 12 of 13 |

In 11 of those 12 runs, `SET` worked 6 to 9 s after the deletes. In the other the merge freed 25 MiB too, but the fast writer had overshot the reserve by about that much, so more keys had to go.

**Still open.** The failed set-up left no trace of its merges. Both rules only prevent the state: once the free space is below the newer runs, a few deletes free nothing
(`TestDeletesOnDisksWithoutRoomForTheNewerRuns`). A fix needs a full merge that frees the newer runs step by step.

**Tests.** `TestSalvageAwaitsDiskSpace`, `TestDeletesFreeAFullClusterWhileANodeIsDown`, `TestExpiriesFreeAFullClusterWhileANodeIsDown`, `TestDelayedMergeKeepsItsSpace` and `TestValuesWaitForAMergeThatWouldLoseItsSpace`.

**Cost.** A node whose merges lag counts as full earlier, until they have caught up. Both rules count overwrites as new data. A salvage waits on a full disk.
