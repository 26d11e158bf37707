# A proven rebuild took the generation of every copy (row 6503)

**Found by** the rollback schedules, at one seed.

**Symptom.** After a proven rebuild, all three intact copies of a partition went to quarantine, and its approval would have restarted it empty.

**Cause.** The nodes lacked file descriptors, so none stored the log of an earlier proven rebuild, but they applied one of its records. The members were rolled back again.
The next rebuild proved the epoch before, since only an applied entry of the *same* epoch contradicted a log. Each disk then had a foreign record, and started a new generation.

**Fix.** A heard disk with a copy and such a record of a later epoch contradicts the proof too (`hasUnheldRecord`). A forced rebuild then takes the records of the disks, and in that schedule keeps every write.
A suspended record changes no copy, so an abandoned forced rebuild is unaffected.

**Test.** `TestRecordOfAnUnheldEpochPreventsAProof`. Only the simulation has shown the case: it needs two rollbacks within the fault.

**Cost.** One such disk now prevents a proof that the other witnesses could have used, as in [row 2601](row-2601-intact-disk-stays-a-witness.md).
