# Row 5402: a purge could delete an item before its loss was stored

**Found by** a review of the purge's races. Shown in simulation, by dropping the node's report.

**Symptom.** A returning copy contradicts its partition, and moves its writes to quarantine. Until the metadata leader has stored that, the partition is healthy and has no report. A purge then deleted the item
if each of its keys had been written since, although a later `RPUSH` replaces no lost one.

**Cause.** The purge knew of losses only from the leader, which defers a contradiction while it is new or is changing that record.

**Fix.** From cluster version 5 on, the node lists such an item as `unreported`, and the purge keeps the partition's items. An item that arrives after the listing was never at risk: a purge deletes only the listed names.

**Tests.** `TestItemOfAContradictionIsUnreportedUntilTheRecordHasIt` and `TestPurgeKeepsItemWhoseLossIsNotStoredYet`. On real processes, with purges in a loop while the copy returned,
3 of 114 listings had the item as `unreported`, and no purge deleted it. 76fac1a5 deleted nothing in one such run either, so only the simulation shows the deletion.

**Cost.** One field in a message.
