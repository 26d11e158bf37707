# `restore` claimed every write after an approval had dropped some (row 6502)

**Found by** an independent test of restores.

**Symptom.** An archived table had a corrupt block, and the operator approved its loss in the new cluster. The repeated `restore` exited with 0, and printed the plan's `complete_until`,
although 27 earlier keys read as absent.

**Cause.** The command counted only the partitions' states.

**Fix.** It reads the approvals since the restore. One of a block, or of a decree up to the restored one, puts its partition into `approved_losses`, removes `complete_until`, and gives exit code 3.
The finder's script confirms that on real processes.

**Test.** `TestRestoreReportsRestoredDataThatAnApprovalHasDropped`.
