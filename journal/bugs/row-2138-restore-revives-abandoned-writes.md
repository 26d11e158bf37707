# A restore revives abandoned writes (row 2138)

**Found by** an independent check of the documented limits.

**Symptom.** An approval gave up 100 archived writes while the store failed. The store then worked for 6 s, the cluster was lost, and a restore returned all 100.

**Cause.** Only a partition's server stored its record, and an approved partition can wait a whole isolation timeout for one.

**Fix.** Every copy that holds a sealed record with an approval for half a second stores it, unless the archive has that ballot already.

**Test.** `TestApprovalReachesTheArchiveWithOrWithoutAServer`.

**Cost.** One listing for each copy of such a partition, and one record.
