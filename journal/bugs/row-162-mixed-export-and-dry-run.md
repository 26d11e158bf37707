# An export mixed two clusters, and a dry run recovered without a node

**Found by** an independent test of the tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `inspect --export` printed two clusters' writes under the same receipts | Only the report compared identities | The export does so before it prints | `TestInspectExportRefusesDirectoriesOfTwoClusters` |
| `recover --dry-run` would recover a partition without a live node | An empty restart has a recovery point and needs no survivor | It needs a node that can take a copy | `TestDryRunRecoversNoEmptyPartitionWithoutALiveNode` |
| With `lease=20s`, `status` found no leader | A new leader waits a lease for silent nodes, and the tool only 10 s | The tool waits for such a leader | `TestCallOutlastsALeaderThatAwaitsNodes` |

The dry run also succeeded for a block approval that a read-only partition cannot apply, and now exits with 3 like the real run.

**Cost.** An export of several directories reads each log twice.
