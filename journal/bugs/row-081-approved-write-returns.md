# A write that was approved as lost was read afterwards

**Found by** the promise check, once, and by a review. Nobody had reproduced it.

**Symptom.** After the approval of a damaged entry its key had the lost value again. Three scripts now show it, each in every run:

| The write returns through | Test |
| --- | --- |
| An install entry in the best copy, whose tables were built before the failure | `TestInstallEntryDoesNotRestoreALostEntry` |
| The checkpoint of a donor that has missed the approval | `TestDonorThatMissedAnApprovalDoesNotRestoreALostEntry` |
| A salvage from such a checkpoint in quarantine | `TestSalvageDoesNotRestoreALostEntry` |

**Cause.** A lost entry keeps its digest. So two checkpoints of one position could differ in that write, and nothing told them apart.
A returning copy guessed from its previous record. The other paths did not check, and a test asserted the first one as intended.

**Fix.** A manifest lists the lost entries that it omits. One that covers a lost decree without listing it is void, whatever its
position (`Record.HasLostWrite`). No copy keeps, installs, adopts or salvages from it, and the archive offers an older checkpoint
(`TestRestoreDoesNotRestoreALostEntry`).

**Not shown.** Which path the promise check's run took. Its evidence fits the first.

**Limit.** The archive may have no other checkpoint for a position. A restore then starts every copy from the void one, so the new
cluster has the write on all of them. A recovery refuses it.

**Cost.** One manifest field, from cluster version 3 on. A copy that has flushed the write now always moves its whole checkpoint to
quarantine, and is rebuilt.
