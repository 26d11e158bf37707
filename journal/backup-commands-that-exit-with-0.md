# A backup command that exits with 0 has done what it says

**Problem.** Ten bugs, rows 2131 to 2140, had one form: a command took something for granted that it had not checked, and reported success.

**Decision.** Each claim has one place that establishes it. Where the evidence allows two readings, the command refuses and names the flag that chooses.

| Claim | What it had assumed | Where it is established |
| --- | --- | --- |
| `sync`: the one archive has every write | A node's path leads to the shared store | `archive.GuardMount` for each upload, `Coordinator.CheckMounts` for each sync |
| `sync`: it stays there | The highest ballot is the true history | `Archive.CheckBranch` and `CheckSeals`, before records, segments and deletions |
| `sync`, `status`: times stay restorable | The highest modification time is the store's clock | `Archive.SweepBatches`, `sweepState.estimateStoreTime` |
| `verify`: every object is intact | Partitions and batches are all objects with content | `Source.Verify`. Descriptors, markers, probes and nonces are only names |
| `restore --time`: every write up to it, and no later one | Times are monotonic and right | `clustertime.Clock` keeps jumps out of them. `Clocks.selectEntryTime` and `Index.LocateTime` refuse what remains |
| `restore`, `status`: `complete_until` | The highest time is the last | `Index.GetCompleteTime` |
| `restore`: keys that are not due exist | The last cluster time was right | `Clocks.selectClusterTime` |
| `restore`: no abandoned write | A server follows each approval | `Archiver.uploadApprovedSeals` |
| `restore`: the cluster is at that point | A repetition changes nothing | `ArchiveRestorer.checkCopiesUnwritten` |
| `restore`: the cluster can serve it | Both have one version | `RestoreRequest.CheckVersion` |
| `restore`, `bootstrap`: no empty cluster serves instead | Empty directories mean a new cluster | `Definition.AwaitsRestore`, `archiveSurvey` |

`TestRestoreToATimeIsExactOrRefusedAfterJumpsOfTheClocks` checks the rule for times on seeded histories. On the code before these changes it fails in all five of its variants.

**What remains.** No evidence separates these from a harmless case: an empty directory that all racks share, the first of two copies of a cluster to upload,
and clocks that were wrong from a start of everything and left every time in order.
