# An approval deletes keys that only the primary cannot read from the archive (row 311)

**Found by** an independent test of the operator's tools. The primary alone was cut from the store, and a block went bad on every copy. The report had no warning,
and its approval deleted 36 keys that the archive held.

**Cause.** Only the primary salvages, but the leader checked the access of any node.

**Fix.** For lost blocks the leader asks the server first. If only another node finds the archive, the report says so and the approval is refused. That only prevents a deletion.
While the server's read is pending, the report says that the archive has not been read.

**Tests.** `TestApprovalIsRefusedWhileOnlyThePrimaryCannotReadTheArchive`.

**Cost.** The operator must repair or stop that primary.
