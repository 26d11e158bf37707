# Pops of long members used up the reserve of a full cluster (row 6002)

**Found by** an independent check of recorded requests on full disks, on real processes.

**Symptom.** On a full cluster, about 400 `ZPOPMIN key 50` of members of 1,000 bytes took all free space. Every partition became read-only, and refused `DEL` too.

**Cause.** Deletes on a full disk may take a share of the tables, which then makes a merge due. A transaction was charged only for the users' keys. The delete of a
member of a sorted set stores its name twice, so the share never applied.

**Fix.** A transaction that only deletes is also charged for the table keys of its elements. That covers every collection.

**Test.** `TestPopsOfLongMembersWaitForAMergeOnAFullCluster`. On real processes, the pops emptied the sets without an error in two runs with disks of 250 MB and one with 600 MB.
A control without the fix was stuck after 3 s. `LPOP` and `ZREMRANGEBYRANK` still free the disks, in one run each.

**Cost.** On a full disk, the removal of elements can wait up to 10 s for a merge, as the delete of long keys does.

**Not fixed.** With many partitions, pops [still take the reserve](row-6003-pops-in-many-partitions.md). A first simulation filled disks of 16 MB with such members at 0.7 MB/s. They ran out of space before the first pop, with and without the fix. The cause was not traced.
