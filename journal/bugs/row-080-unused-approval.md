# An unused approval deleted keys in a later incident

**Found by** an independent test of table damage.

**Symptom.** A block was approved, and then repaired by a copy that returned. Later the same sector went bad again while the intact
copy was down for 10 s. Its 36 keys were deleted without a report.

**Cause.** Nothing removed a block from `Record.AcceptedBlocks`. Reports omit such blocks, and a primary deletes them.

**Fix.** An approval ends with its incident. The primary or lone reader reads each approved block that is neither deleted nor known
to be lost from its device. If it is readable, or no longer part of the checkpoint, the server stops treating it as approved and has it
removed from the record. The request names the record's epoch, so a late one cannot end a new approval. This also ends the unused
approvals of earlier releases. It needs cluster version 3.

**Tests.** `TestApprovalEndsWhenItsBlockIsRepaired`. `TestApprovalOutlastsAFailover` shows why the server reads the device: a new
primary does not know yet that it has lost the block too. The first case now loses no key.

**Cost.** One record change for each unused approval.
