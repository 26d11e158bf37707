# Suspected losses of the quarantine

A review of 3dd9de4 and the tests of that release had left these suspicions. None needed a further change.

| Suspicion | Finding |
| --- | --- |
| A replay with a node down applies an older write. A second approval loses that replay, which then supersedes the newer lost write | Such a write is `undecidable` since the [invariant](../replay-invariant.md): `TestLostReplayOfAnOlderWriteSupersedesNoNewerOne` |
| Lost writes of absent keys are `undecidable` after the approval of a block | True, by reading `AcceptGaps`. The block may have held deletes, and a manifest has one bound for all its erased deletes. The replay exits with 1 and a purge keeps the items, so nothing is lost |
| A purge ends the alarm of an item that arrived after its listing | It ends alarms only with the node's last item of the partition: `TestAlarmOfLostWritesLastsUntilTheirLastItemIsPurged` |
| An item that a salvage has released returns from the log at a restart | True, by reading `applyTruncation`. The same step lists it as displaced again, so it is released again once the checkpoint is whole. It is a redundant copy, and hides nothing. [Row 5403](row-5403-released-item-returns.md) ends it |
| The last line of `AdoptArchivedSeals` undoes its handling of omitted ballots | By reading, it does not: it only raises the decree limit, which widens the report |

Two others were bugs: [rows 4200](row-4200-foreign-ballot-in-a-restored-history.md) and [4201](row-4201-approval-of-a-lost-page.md).
