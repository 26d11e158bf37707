# Row 5403: an item that a salvage had released returned at a restart

**Found by** a review of 3dd9de4, which [took it to be harmless](suspected-losses-of-the-quarantine.md). Shown in simulation.

**Symptom.** The log still had the item's truncation record, so a restart stored the item again. While the partition had another lost block, it stayed, and any tables of it were gone. No write was lost.

**Cause.** Only a purge recorded the names that must not return.

**Fix.** A release records its name too. If a full disk refuses that record, the item is still removed.

**Test.** `TestReleasedItemStaysRemovedAfterARestart`. On real processes, the item returned at the restart with 76fac1a5, and did not with the fix.

**Cost.** One small file write for each release, and a node releases one item at a time.
