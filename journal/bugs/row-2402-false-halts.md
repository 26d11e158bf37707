# Row 2402: halts without a missing entry

**Found by** independent tests of the metadata service and of the documented limits. One of the cases had shown in rollback seed 969, and had got an exception in the oracle.

**Rule.** `meta/registration/disk_check.go` lists what is evidence of a rollback. A service epoch without an entry is not: the node has only promised it to a rebuild.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node that saw an interrupted rebuild returns | Any higher epoch halted the service | The leader assigns nothing until it has confirmed an entry that reserves a higher epoch, and then starts that epoch | `TestEpochOfAnInterruptedRebuildHaltsNothing`, `TestReplacedServiceThatMeetsAFencedNodeAssignsNothing` |
| A rebuild is refused after its fence, and the members' own disks return | A node that could not write its identity passed the dry run | It fails the dry run. A rebuild that is refused later withdraws its epoch | `TestDryRunDoesNotCountOnANodeThatCannotSyncTheEpoch`, `TestRefusedRebuildLeavesNoFence` |
| One node has another cluster's `metadata` directory | Nothing in it named its cluster | From cluster version 5 the catalog names the cluster and its bootstrap, and the node is refused | `TestHeldLogOfAnotherClusterHaltsNothing`, `TestDirectoryOfAnotherOwnerIsRefused` |
| A tolerated node returns after an approval and a repeated proof | The proof ended the forced rebuild's excuse, and could not insert the leaderships that it had missed | That proof is refused | `TestNodeOfAMissedLeadershipDoesNotHaltARepeatedRebuild` |

The oracle of the rollback schedules has no exception any more. `TestPromiseSchedules` fences one node repeatedly amid the random faults, and permits no halt.

**Options for the first case.**

| Option | Result |
| --- | --- |
| Ignore the promise | The node never joins, and replaced members that meet it serve stale reads |
| Let the node forget it after a timeout | Safe only if the rebuild's clock runs |
| Run a proven rebuild automatically | It fences a healthy cluster, and needs almost every node |
| Start a higher epoch in one entry | It can override a proof that completes meanwhile |
| Reserve the epoch in a confirmed entry first | Chosen. The reservation is a kind of leadership, and the epoch follows from it, so no format changes |

Each of the two entries restarts the leader's components. A fence of the former ballot base could otherwise be sealed after the new one.

**Cost.** The raise delays renewals and failovers like two elections. While a promise is known and no quorum runs, a single replica serves no reads; before, the service halted. A repeated rebuild
after an approval proved nothing if the forced one had missed an election, until [row 3104](row-3104-force-ignores-returned-copies.md).

**What remained** until [disputes](row-2402-dispute-instead-of-a-halt.md). The service still halted if an interrupted rebuild has fenced a quorum, which may belong to a service that has confirmed entries. The entries of an abandoned rebuild have [their own rule](row-2402-entry-of-an-abandoned-rebuild.md).
`meta rebuild` ends that halt, [if need be with `--keep`](row-3102-abandoned-rebuild-displaces-a-proof.md). A foreign directory that was written below cluster version 5 has no owner, and cannot be told from the node's own.
