# `ok-to-stop` says yes without evidence that writes continue (row 5200)

**Found by** a reading of the check, and by an independent test of an incident.

| It said yes although | Cause | Now |
| --- | --- | --- |
| A remaining disk was down to its reserve | Full disks were only named | No, with `full_nodes` |
| The partition was contradicted | It tested only for a seal | No, with `contradicted` |
| The confirmation quorum needed a node that was paused, impaired or without a usable disk | Every live node counted, and only those with a copy were asked | Every live node is asked, and only one that answers and works counts |
| A partition of other nodes was dead | The text spoke of every partition | Still yes, and the text names those partitions |

`drain` uses the same check.

**Tests.** `TestStopCheckNamesFullDisks`, `TestStopCheckNeedsSpaceOnBothRemainingDisks`, `TestStopCheckRefusesForAContradictedPartition`,
`TestStopCheckCountsOnlyWorkingNodesTowardTheConfirmationQuorum` and `TestStopCheckNamesADeadPartitionOfOtherNodes`.

**Cost.** A check sends a message to every node. No node of a full cluster can be drained, so the [runbook](../../docs/runbook.md#full-disks) says how to enlarge its disks.
