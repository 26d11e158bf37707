# Five statements that claimed too much (row 2313)

**Found by** a reading of the journal against the documents, on 3dd9de4.

**Symptoms.**

| Statement | State |
| --- | --- |
| A key lookup beyond 8 contradictions could call a lost write safe | Fixed |
| `CLUSTER INFO` always said that every slot is served | Fixed |
| `TTL` can exceed the time that was set | Unchanged, because it is true: the key lives that long while a clock is wrong (row 384) |
| A partition counts as healthy while a split refuses its writes | Open, as row 3603. Only an idle one does, until its next write. The split has a critical alarm, and `diagnose` exits with 3. No fix was tried |
| A cluster client's `SCAN` returns each key once for each node | Open, as row 3604. A connection does not tell reliably whether its library visits the other nodes, and a wrong guess would omit keys. No fix was tried |

**Cause.** A record keeps 8 contradictions. A ninth waits for their approval, and then replaces the oldest, whose bound is gone if the history has lost its report too. `CLUSTER INFO` was a constant.

**Fix.** While the record is full of pending contradictions, the diagnosis says that it may omit losses, and every key of the partition matches. If it is full and reports may be missing,
their bound is open. `CLUSTER INFO` counts the slots without a server, and has the state `fail` once no partition serves.

**Tests.** `TestFullRecordBoundsNoContradictionThatItMayHaveDropped`, `TestReportOfAFullRecordMayOmitLosses`, `TestReportThatMayOmitLossesCallsNoReceiptSafe` and `TestClusterInfoCountsTheSlotsWithoutAServer`.
`TestPartitionThatASplitKeepsFromWritingIsNotHealthy` and `TestScanOfAClusterClientHasOnlyTheKeysOfTheNode` show the open two.

**Cost.** After 8 contradictions and a forced rebuild, every receipt of that partition counts as at risk, and a replay refuses its items. ioredis does not finish connecting while no partition serves.
