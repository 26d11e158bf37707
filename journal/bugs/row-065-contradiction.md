# A partition kept serving after a copy had shown lost writes

**Found by** independent tests with two lying disks and with restored metadata. A copy returned with committed entries that the history lacked. It raised an alarm that a restart
cleared, or none, and stale reads went on.

**Cause.** The finding lived only in the node's memory, and the truncation erased its evidence.

**Fix.** The node stores the finding first, and the leader stops the partition in its record. [The design](../contradictions.md) has the options.

| Requirement | Test |
| --- | --- |
| The stop is durable, the report has the decrees and keys, the approval resumes service, and the entries stay in quarantine | `TestIncident65ReturningCommittedWritesStopThePartition`, `...ContradictionOutlastsACrashBeforeItsReport` |
| Also for a digest conflict, a replaced copy, and after an unrelated approval | `...DigestConflictStops...`, `...ReplacedCopyStops...`, `...EarlierApprovalCoversNoLaterLoss` |
| Never inside the fault model | The simulation checks each record. `TestAssemblerThatMissesTheOpeningKeepsItsCopy` |
| In doubt, no stop | `TestVoidEntriesAreNoContradictionInDoubt` |
| In doubt, quarantine and an alarm that outlasts restarts | `TestIncident65DoubtfulLossKeepsAnAlarmAcrossRestarts` |

**Cost.** The partition is unavailable until the approval. Under cluster version 2 there is only the alarm, until `upgrade finalize`. A copy that returns after three further seals and a
checkpoint looks merely stale.
