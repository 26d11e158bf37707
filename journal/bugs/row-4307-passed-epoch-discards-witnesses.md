# Row 4307: passing an abandoned rebuild sends intact witnesses to quarantine

**Found by** an independent test of the [fix of row 2402](row-2402-entry-of-an-abandoned-rebuild.md), which had caused it. After a power cut, an abandoned forced rebuild had heard two replicas of a partition.
The original members passed its epoch, both copies went to quarantine, and the third was no proof. With a bad sector in that one's log, the approval lost 21 of 2,000 writes. Before that fix, the service
halted, and a rebuild was proven.

**Cause.** The rule asked only for one other witness. One is no proof after a power cut, and it may be damaged.

**Fix.** The leader passes the epoch only if the disk is in no write set, and two witnesses run for each partition of which it has a copy. Otherwise the service halts as before, and no copy is touched.

**Tests.** `TestUnconfirmedEpochCostsNoMemberOfAWriteSet` and `TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses`.

**Cost.** If the node returns before its partitions have reopened without it, the service still halts. That needs `meta rebuild`, and no approval. A first attempt waited for the isolation timeout in that case too;
the members registered new runs meanwhile, and one `meta rebuild` no longer sufficed.
