# The closing checks of cluster version 5

They ran on a machine with 32 cores and a load average of 100 to 200. Two small fixes of the product lie between bece01ec and c24cc38e, and none follows.

| Check | Commit | Size | Result |
| --- | --- | --- | --- |
| Simulation, `-seed 100000 -schedules 8000` | bece01ec | 19,280 schedules of 13 kinds | One failure, below |
| Promise check, with 3dd9de4 as the previous binary | c24cc38e | 284 clusters, 18.9 million operations, 338 approvals. A time limit of 15 minutes cut off the last scenarios | No lost write or wrong answer. 11 clusters failed, below |
| The independent [reproductions](../reproductions-and-restored-checks.md) | bece01ec | 179 scripts | 171 pass. Two show the open rows 2603 and 2406, and six stop in their set-up, as that file explains |

## The failures

| Scenario | Cause | State |
| --- | --- | --- |
| Archive schedule 100438: "garbage collection removed" the newest position | An upload that had reported a failure arrived late. A segment then hid it, and the store lost that segment during a deletion. By the trace, the node had never counted those entries as archived | The oracle is unchanged, so that seed fails |
| Six upgrades with a lost block | The check located keys by the slot hash, in a cluster of 3dd9de4, so its table was too small to damage | Corrected. One of four later runs of `salvage_after_upgraded_donor` failed, because a primary of 3dd9de4 had salvaged the block, and so ended the alarm that the scenario awaits |
| Two of `upgrade_with_faults` | It expected the cluster versions 3 and 4 | Corrected to 4 and 5, and both pass |
| Two of `contradiction` | The scenario expects a recovery from two disks that have both lost writes. In the diagnosis that was read, the product knew a later decree to be committed, and refused | Unchanged |
| `manual/random_power_cuts_with_lying_disk` | A write set of two had the lying disk, and its other member lost power. The partition waited for an approval. Why no mark proved it was not traced | Unchanged, and listed as an observation |

None of these scenarios or seeds is in CI.
