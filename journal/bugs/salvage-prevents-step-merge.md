# After a salvage, deletes freed no space on full disks

**Found by** an independent test of merges in steps.

**Symptom.** The first block of a partition's last table was salvaged. Deleting half the keys then freed nothing, and `SET` stayed `READONLY`.

**Cause.** The salvage's small table was the manifest's last, below the table with the following keys. `listOldestFiles` stopped there, so the only step was the whole partition.

**Fix.** Small last files join the step of the file with the following keys.

**Test.** `TestFullMergeHasStepsAfterASalvageOfTheLastTablesFirstKeys`.
