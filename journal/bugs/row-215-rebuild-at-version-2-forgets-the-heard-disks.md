# A rebuild at cluster version 2 does not notice images when the gone node returns (row 215, narrowed)

**Found by** a variant of the test for row 212, in the simulation. Neither the bug nor the fix has been repeated on real processes.

**Symptom.** As in row 185, the rebuild hears two images whose heard peers were off since the backup, and the stale copy serves. The backups precede
`upgrade finalize`, and only the gone node has seen it. That node returned, and an acknowledged write still read as absent, also after a second `upgrade finalize`.

**Cause.** The rebuilt service takes version 2 from the heard disks. At that version it does not store what they knew, so it has nothing to compare with the returned disk.

**Fix.** A disk with a definition of version 3 from before such a rebuild shows that every heard disk has missed the upgrade. Before it registers, the leader
repeats the upgrade, because only version 3 can stop a partition, and stops each proven partition with a report. `Definition.UpgradeTermOffset` identifies
such a disk after the upgrade, so a new leader continues the reports.

**Options that lost**, neither of which was tried. A halt for a second rebuild would hear the images only after they have seen newer revisions. Storing the heard disks at
version 2, or upgrading in every rebuild, would end the rollback to 877d2b1 without the operator's consent.

**Still open.** A returned disk that has never seen version 3 exposes nothing. While `upgrade finalize` would be refused, the node's registration and
the reports wait, with an alarm.

**Tests.** `TestReturnedDiskWithAnUnheardUpgradeStopsTheProvenPartitions`, `TestNewLeaderCompletesTheReportsOfAnUnheardUpgrade` and
`TestDiskWithAnUnheardUpgradeWaitsForAnOutdatedProgram` failed without the fix. `TestReturnedDiskOfVersion2StopsNoPartition` and
`TestReturnedDiskWithAHeardUpgradeStopsNoPartition` bound it. `TestReturnedDiskExposesNoImagesToAServiceOfVersion2` is the expected failure.

**Cost.** The leader cannot tell which disks were images, so each report covers all writes from before the rebuild, and
[intact disks can need approvals](row-400-unheard-upgrade-stops-intact-partitions.md). A disk that returns after a rebuild at version 2 sends its records before it registers.
