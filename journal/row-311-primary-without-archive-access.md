# An approval deletes keys that only the primary cannot read from the archive (rows 311, 313 and 314)

**Found by** an independent test of the operator's tools. The primary alone was cut from the store, and a block went bad on every copy. The report had no warning,
and its approval deleted 36 keys that the archive held.

**Cause.** Only the primary salvages, but the leader checked the access of any node.

**Fix.** For lost blocks the leader asks the server first. If only another node finds the archive, the report says so and the approval is refused. That only prevents a deletion.
While the server's read is pending, the report says that the archive has not been read.

**Tests.** `TestApprovalIsRefusedWhileOnlyThePrimaryCannotReadTheArchive`.

**Cost.** The operator must repair or stop that primary.

**Open (row 313).** If the store fails between the approval and the last salvage, the keys are deleted: `TestPrimaryLosesTheStoreAfterAnApproval`. The primary cannot
simply wait, since an approval must also work while no node can read the store. The record would have to say whether the approved report had the warning. That
needs a new field, and was not attempted.

**Open (row 314).** A salvage gives the archive 30 s for a read of many requests, even before a deletion: `TestApprovalDuringASalvageFromASlowStore`. A timeout of 5 minutes
after an approval saved the keys at 5 s and 12 s of simulated latency, but failed `TestHungStoreDelaysAnApprovedDeletionOnlyUntilItsTimeout`, and was withdrawn.
A timeout that restarts with each answered request may satisfy both, and is untried.
