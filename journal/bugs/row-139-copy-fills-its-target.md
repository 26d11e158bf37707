# A copy fills its target for good (row 139)

**Found by** a recreation of other stores' public bug reports. The row has three parts.

**A full target.** Files of cancelled fetches were already deleted. But the protection of a copy's tables (`catch-up.md`) had the same
effect: the target stored every overwritten value. With 25 MB of live data, 3 MB/s of writes and a rate of 2 MB/s, it held 111 MB after a
minute, with 14 MB free. In the simulation such a copy never finished, even after the writes had stopped: it could free its tables only by
fetching the merged ones, and had no space for those.

A learner now starts no fetch that takes the space for the merged partition. It reports low space instead, and the primary merges.
Letting the learner delete its tables first was rejected, since they may hold the last intact copy of a block.
`TestDivergingCopyLeavesTheSpaceToFinish` fails without the fix. On real processes, the same case stayed at 75 MB with its alarm, and at 4.5 MB/s
it finished in 11 s (one run each).

A first version applied the rule only while the whole reserve was free. The log's growth took a part of it between two fetches, and the disk filled again.
The next took the oldest run for the live data. An independent test then found that a partition that grows by new keys was merged for nothing, and no
longer fitted. The primary now sends its estimate of the live data (`TestCopyOfAGrowingPartitionAsksForNoMerge`). At first it also sent that
to nodes of the previous release, which reject it. `TestRollingUpgrade` showed this.

**Row 200.** Another node with room gets the copy after `replace_after` (`TestCopyWithoutSpaceForItsMergedTablesIsRebuiltOnAnotherNode`). On its own node, a copy whose tables a merge has replaced needs space for both sets, and otherwise stays out with an alarm
(`TestCopyWithoutSpaceForItsMergedTablesRaisesAnAlarm`). The growing partition passed in four of five runs on real processes. In the fifth, on an overloaded
machine, the target's disk filled. The cause was not traced; a [missed merge](missed-merge-fills-learner.md) may have been it.
With less space the copy would have to delete tables before it is a member again. That breaks the promise that a former copy stays until three members have verified theirs, so it
remains the operator's decision.

**A wiped node in a crash loop** was already replaced: `TestWipedNodeInACrashLoopIsReplaced` is new, and passed at once.

**Balancing with an absent node** already continued: `TestPlacementConvergesWhileANodeStaysDown`.

**Cost.** After a report of low space the primary protects no table for a minute. A copy that merges outrun finishes only after that.
