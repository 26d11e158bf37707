# An approval deletes archived keys if only the primary's store hangs (row 316)

**Found by** an independent test of the operator's tools. The primary's path to S3 dropped every packet. The approval deleted 38 keys that both backups could read from the archive.

**Cause.** The leader asked other nodes only after the primary's error, which took up to 60 s. Until then the report said that the archive was unread,
so after the fix of row 313 its token waived the archive.

**Fix.** After 1 s without the primary's reply, up to three other nodes read too. Once one finds a position, the approval is refused. If it is already stored,
the leader sets `AwaitsArchive`, so that the primary's timeout ends it.

**Rejected.** Refusing every approval during a read. A store that hangs for all nodes must delay a deletion by only 30 s (`TestHungStoreDelaysAnApprovedDeletionOnlyUntilItsTimeout`).

**Tests.** `TestApprovalIsRefusedWhileOnlyThePrimarysStoreHangs`, `TestLateReadOfAnotherNodeRevokesAWaiver`.

**Cost.** Three more reads if the primary's takes over 1 s. An approval is also refused while a primary is merely slower than another node.

**Limits.** If no node answers within the primary's 30 s, a token with `-noarchive` deletes the blocks, as documented.
