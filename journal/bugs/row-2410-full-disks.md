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

**The fourth cause.** A later independent test filled the disks with an unthrottled writer, and 30% of deletes freed nothing in 6 of 6 runs unless a node was down.

| Cause | Fix |
| --- | --- |
| The rule for values looked only at the primary's disk, and only while a merge ran | Each `Ack` has the follower's free space. The rule also applies whenever two members lack the space. Meanwhile the primary probes its followers, or their last report would stand for 10 s |
| Its estimate omitted the rest of the running merge once flushes had overtaken that, and the margin of the last steps | Both count |
| With less free space than the newer runs, no full merge could finish | A merge then takes only the oldest runs that fit. That equals a full merge which began before the other runs were flushed, so it adds no state. The next one has less to store twice |
| A usual step that a follower had no space for was offered for ever, without the later deletes | An `Ack` names the offer that it declines, and the merge starts again after the next flush. So does one for which the primary has no space |

Rewriting each file without its replaced records was not built: such a file is no longer a state at its `Through`, on which a salvage relies.

**Overwrites reached the reserve** at 3 of 6 seeds of `TestOverwritesNeverReachTheReserve`, which ran only seed 0. A trace of each node's reserve showed three causes, all on nodes whose step is a large part of their tables.

| Cause | Fix |
| --- | --- |
| Two primaries each held an output that the other had no room for. One yielded only once the disks were full | The higher one yields a second after the lower one has declined |
| A step and its margin exceeded the reserve | The margin takes half of what the step leaves of the reserve, and at least a third of the step |
| A step's output made the node full for a moment, and the hysteresis kept it so | That output may use most of the reserve's part for steps |

The test now runs every seed, and passed 24 of 24 in both variants.

**Limit.** A disk needs room for its smallest merge: the run above the oldest, and one step.

**Tests.** `TestSalvageAwaitsDiskSpace`, `TestDeletesFreeAFullClusterWhileANodeIsDown`, `TestExpiriesFreeAFullClusterWhileANodeIsDown`, `TestDelayedMergeKeepsItsSpace`, `TestValuesWaitForAMergeThatWouldLoseItsSpace`,
`TestValuesWaitForAMergeThatWouldLoseTheSpaceOfTheBackups`, `TestDeletesOnDisksWithoutRoomForTheNewerRuns` and `TestMergesWithinLittleSpaceChangeNoAnswer`.

**Cost.** A node whose merges lag counts as full earlier, until they have caught up. Both rules count overwrites as new data. A salvage waits on a full disk. Merges without space rewrite the oldest run several times.
An `Ack` grows by up to 10 bytes, and its fields need cluster version 5.

## Unequal disks with a node down

A later independent test filled the smaller of the two other disks to its last byte, and `DEL` was refused. A node that was alone in its reserve refused nothing, although
a write set of two cannot continue without it.

| Attempt | Result |
| --- | --- |
| f277647f lists such a node as full | Reverted: the stop of any peer made all its partitions read-only, the healthy ones too |
| Only its write sets of two refuse values, from the start of its reserve | Overwrites that an absent copy's pin delays were refused (`TestProtectionOfAnAbsentCopyIsBounded`) |
| They refuse once less than a quarter of its tables is free too, not counting the output of a merge | Kept |

Its write sets of three would still take that space. So once a quarter of its reserve is gone too, the leader moves the node out of those, as it would for a disk without any space. It returns when it has
left its reserve, or no write set of two needs it. The rule for values that outrun a merge counts one member of two, and `EXPIRE` needs the space of its merge on every member, not only on the primary.

On real processes, one of four nodes had a tmpfs with 150 MB free, and another was stopped:

| Build | Free space at the end | Half of the keys deleted | `SET` afterwards |
| --- | --- | --- | --- |
| 76fac1a5 | 0 | 12,200 of 45,950 deletes were refused | Refused in two of four partitions |
| This fix | 27 MB | All 42,900 succeeded | Accepted |

An independent test of this fix found a regression. The full member was no longer dropped, so the partition waited `replace_after` for a new copy, and refused values for 10 minutes although other nodes had space.
Its third copy is now due after `replace_lone_after`.

**Tests.** `TestOneFullDiskInAWriteSetOfTwoStillAcceptsDeletes`, `TestWriteSetOfTwoWithAFullDiskGetsAThirdCopyAtOnce`, `TestWriteSetOfThreeLeavesTheReserveToAWriteSetOfTwo` and `TestExpireWaitsForTheSpaceOfABackup`.

**Cost.** Two fields of cluster version 5. While a peer is down, a nearly full node leaves its healthy write sets earlier. A disk that has lost its reserve before the peer stops has none to keep.
After its own restart the node may catch up on other partitions before the leader knows its state; in one run that took 8 of its 16 MB, and deletes still worked.
