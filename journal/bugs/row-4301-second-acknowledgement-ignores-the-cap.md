# Row 4301: an unconfirmed backup acknowledges writes in its second answer

**Found by** a review of the replication code, and then shown in the simulation; 3dd9de4 has it too. A backup had missed the confirmation of its record. The primary, which had it, acknowledged a
write as soon as a second one made the backup answer again. Only the primary's log then showed the record to be confirmed, where the design needs both. No loss was observed.

**Cause.** `sendAck` capped the answer at the last acknowledged decree, but then stored the uncapped one as acknowledged.

**Fix.** It stores what it has sent. The confirmation therefore also triggers the withheld answer at once.

**Test.** `TestRepeatedAnswersOfAnUnconfirmedBackupAcknowledgeNothing`.

**Cost.** None.
