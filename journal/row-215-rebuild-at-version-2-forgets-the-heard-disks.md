# A rebuild at cluster version 2 does not notice images when the gone node returns (row 215, open)

**Found by** a variant of the test for row 212, in the simulation. It has not been repeated on real processes.

**Symptom.** As in row 185, the rebuild hears two images whose heard peers were off since the backup, and the stale copy serves. The backups precede
`upgrade finalize`, and only the gone node has seen it. That node returns, and an acknowledged write still reads as absent.

**Cause.** The rebuilt service takes version 2 from the heard disks. At that version it does not store what they knew, so it has nothing to compare with the returned disk.

**No fix has been tried.** A returned disk with a higher cluster version than the service could halt it, so that a second rebuild hears that disk.

**Test.** `TestReturnedDiskExposesNoImagesToAServiceOfVersion2` is marked as an expected failure.
