# Row 2114: lost writes returned to quarantine without an alarm

**Found by** an independent test of the operator's tools, on real processes. The early end of an alarm by a purge was one of its leads.

**Symptom.** After the approval of damaged entries, two nodes quarantined those writes intact, and `status` showed nothing. The alarm of any other approved loss ended at a restart, or with the
purge of any one item of the partition.

**Cause.** Only the truncation of a log raised an alarm, and only in memory.

**Fix.** Every path that quarantines writes which the partition may lack stores a notice. The alarm of a checkpoint that awaits a salvage is raised again from its item at each start.
A purge ends a partition's alarms only with the node's last item of it. Adding a notice no longer searches the others, and a contradiction is stored before the alarms.

**Test.** `TestAlarmOfLostWritesLastsUntilTheirLastItemIsPurged`.

**Cost.** One small file and its syncs for each such partition and node. The notice is written in the background, so a crash just after the truncation can still lose it.
