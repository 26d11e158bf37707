# A purge deleted the items of a partition that died during its comparisons (row 542)

**Found by** a review. It was not run on real processes.

**Symptom.** With a stub leader whose partition died while an item was being read, a purge deleted that item.

**Cause.** The purge read the diagnosis and the partitions' states only before it compared every item with the live data.

**Fix.** It reads both again after the last comparison. The check and the deletion are still separate requests, so a failure after that check does not stop the deletion.

**Test.** `TestPurgeKeepsPartitionThatDiesDuringTheComparison`.

**Cost.** One more diagnosis and one more list of partitions for each purge.
