# `--remove-damaged` deleted the last checkpoint of a partition that died during the scan (row 372)

**Found by** a review, which suspected that `archive verify --remove-damaged` had no guard on a dead cluster. That was wrong: real processes refused it, also under a leader
that had just started. But when all three copies were wiped while the scan waited for the store, it deleted the only table and checkpoint because of one bad block.

**Cause.** The guard ran once, before a scan that reads the whole archive. It also read only the status, which lacks the lost blocks of a partition that has just opened.

**Fix.** The guard runs again between the scan and the first deletion, and also requires a diagnosis without a partition.

**Test.** `TestRemovalOfDamagedObjectsChecksThePartitionsAfterTheScan`. The first case on real processes now exits with 1, and keeps the table.

**Cost.** Two diagnoses for each removal.

**Limit.** From the removal until `archive sync` has finished, only the replicas hold the data of the removed objects.
