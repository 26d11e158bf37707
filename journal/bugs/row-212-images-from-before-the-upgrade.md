# Images from before `upgrade finalize` were taken for current disks (row 212)

**Found by** an independent test of the fix for row 211, on real processes.

**Symptom.** The members and two nodes are backed up at cluster version 2. After the upgrade and further writes, the backups run once, and the members are emptied.
The rebuild proved 16 of 16 partitions, and 300 of 400 acknowledged writes read nil.

**Cause.** A disk of version 2 lists neither starts nor leaderships. Both empty lists counted as an excuse for the missing run.

**Fix.** If the disk that names the run lists leaderships, a disk without a list counts with the leadership of its newest revision. The rule only adds images.

**Tests.** `TestRebuildFindsImagesFromBeforeTheUpgrade`, and the guard `VERSION2_DISK` of `spec/images.pml`. On real processes every read is now refused, whether the
images are heard or return.

**Cost.** An intact disk that has been off since before the upgrade counts as an image if a record names a run before its last three, and the record's node no
longer lists the last leader that the disk saw.
