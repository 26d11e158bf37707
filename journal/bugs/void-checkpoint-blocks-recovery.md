# A void checkpoint passes for the archive's base

**Found by** an independent test of the operator's tools. The only archived checkpoint had a write whose loss was then approved. `archive sync` and `verify`
passed, and a restore returned the write. After the loss of every copy the partition stayed dead, with no report to approve.

**Cause.** Only the donor preferred a valid checkpoint. The audit, the evidence and garbage collection took the void one, which the assembler refused.

**Fix.** `readCompleteManifest`, through which every choice of a checkpoint passes, omits a void one. The audit therefore has a valid one uploaded.
A restore that has no other reports a gap, and uses it only with `--allow-gaps`. Never using it lost: it may be the last copy of the whole partition.

**Tests.** `TestArchiveSyncReplacesAVoidCheckpoint`, `TestRestoreReportsAVoidCheckpointAndRecoveryIgnoresIt`.

**Cost.** The times that only the void checkpoint reaches are a gap.
