# `archive verify --remove-damaged` deleted the last copy of a block (row 6504)

**Found by** an independent test of backups.

**Symptom.** One block of an archived table was corrupt, and another was bad on every node, where no read had met it. The documented repair deleted the archived table, and 27 keys stayed `DAMAGED`.

**Cause.** The guard knew only the lost blocks that a read had met.

**Fix.** Before the first deletion, the nodes read the tables of the affected partitions, as for `diagnose --keys`. That repairs such a block from the archive, or shows the partition as damaged.
The command deletes nothing while one of them is unread. The finder's script passes on real processes, also with two copies.

**Test.** `TestRemovalOfDamagedObjectsChecksThePartitionsAfterTheScan`.

**Cost.** Those reads are unthrottled. A damaged batch may have entries of any partition, so all tables are then read. A leader of the last release reads none, so the option needs upgraded members.
