# Commands succeeded without having examined or done everything

**Found by** an independent test of the tools. With every node down, `check` and `quarantine export` exited with 0. So did `upgrade finalize` with
old processes, and `recover --accept-loss` before the approval was in effect. `status` and the page counted damaged partitions as healthy.

**Cause.** Each exit code told only that the leader had answered. The status had no count of damaged partitions.

**Fix.** Success means that everything was examined or done.

| Point | Test |
| --- | --- |
| `check` is inconclusive if a key cannot be read, with `--cluster` or `SALVOR_CLUSTER` | `TestIncident66CheckFailsIfTheClusterCannotBeRead` |
| `quarantine list` and `export` fail with an unreachable node | `TestIncident66QuarantineFailsWithAnUnreachableNode` |
| `export` fails if an item lacks a value, a block or a delete | `TestQuarantineExportFailsIfAnItemLacksWrites`, `TestExportOfClusterVersion2FailsAfterAnOmittedBlock` |
| `purge` needs a complete diagnosis | `TestPurgeNeedsACompleteDiagnosis` |
| `upgrade finalize` fails below the command's version | `TestIncident66FinalizeFailsBelowTheVersionOfTheCommand` |
| An approval succeeds once it is in effect | `TestIncident66ApprovalIsPendingUntilItsKeysAreAbsent`, `TestIncident66ApprovalThatIsNotInEffectIsNoSuccess` |
| `status` counts damaged partitions, and the page follows | `TestIncident66DiagnosisWithoutEvidenceIsNoSuccess`, `TestIncident66PageFollowsDamagedPartitions` |
| The page prints "without" before a dropped node | `TestPageInChromium` |

The first fix missed the third and fourth points, which reviews found. **Cost:** a script that runs these commands during an outage now fails.
