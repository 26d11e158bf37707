# Five statements that claimed too much (row 2313)

**Found by** a reading of the journal against the documents, on 3dd9de4.

**Symptoms.**

| Statement | State |
| --- | --- |
| A key lookup beyond 8 contradictions could call a lost write safe | Fixed |
| `CLUSTER INFO` always said that every slot is served | Fixed |
| `TTL` can exceed the time that was set | Unchanged, because it is true: the key lives that long while a clock is wrong (row 384) |
| A partition counts as healthy while a split refuses its writes | Fixed later, as [row 3603](row-3603-split-partition-called-healthy.md) |
| A cluster client's `SCAN` returns each key once for each node | Open, as [row 3604](row-3604-cluster-scan-repeats-keys.md). No node can tell whether a library visits the others |

**Cause.** A record keeps 8 contradictions. A ninth waits for their approval, and then replaces the oldest, whose bound is gone if the history has lost its report too. `CLUSTER INFO` was a constant.

**Fix.** While the record is full of pending contradictions, the diagnosis says that it may omit losses, and every key of the partition matches. If it is full and reports may be missing,
their bound is open. `CLUSTER INFO` counts the slots without a server, and has the state `fail` once no partition serves.

**Tests.** `TestFullRecordBoundsNoContradictionThatItMayHaveDropped`, `TestReportOfAFullRecordMayOmitLosses`, `TestReportThatMayOmitLossesCallsNoReceiptSafe` and `TestClusterInfoCountsTheSlotsWithoutAServer`.
`TestPartitionThatASplitKeepsFromWritingIsNotHealthy` and `TestScanOfAClusterClientHasOnlyTheKeysOfTheNode` cover the last two.

**Cost.** After 8 contradictions and a forced rebuild, every receipt of that partition counts as at risk, and a replay refuses its items. ioredis does not finish connecting while no partition serves.
