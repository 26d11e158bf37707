# A jump of the store's clock stops the sweeps (row 2140)

**Found by** an independent check of the metadata service and its clocks.

**Symptom.** After the store's clock was a day ahead for 3 s, none of 46 later batches was deleted. A later jump of the nodes' clocks then deleted history within the retention.

**Cause.** The store's time was the highest modification time of any batch. The sweep stopped at the first batch that looked young, so that batch stayed, and kept the time ahead.

**Fix.** The store's time is that of the node's newest batch, and the cutoff takes the lower of two consecutive readings. A batch is no younger than its successors.

**Test.** `TestJumpOfTheStoresClockStopsNoSweepAndExpiresNothing`.

**Cost.** Segments and tables that were stored during such a jump stay until their modification time has expired.
