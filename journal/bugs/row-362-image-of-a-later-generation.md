# Images of a later generation were heard after the earlier one had resumed (row 362)

**Found by** an independent test of the rebuild. Two nodes ran on replacement disks, were backed up, and got their original disks back. `meta rebuild` then
heard the backups and a third copy that was as old. 40 of 60 acknowledged writes read nil, without a report.

**Cause.** Three comparisons excused a disk whose generation exceeded that of the named run. Generations have no order in time once an earlier one resumes.

**Fix.** A disk that has not seen the entry which names a run is an image, whatever the generations. If its later revisions may be of another branch, it is
an image if a disk that names the run has seen its generation replaced. For a gone node the rebuild stores those replacements in `KnownRuns`.

**What failed.** Without that last condition, a disk that had been restored and had rejoined under a new generation counted as an image, since it lacks
runs that a stale peer names (`TestRebuildHearsARestoredDiskThatHasRejoined`).

**Test.** `TestRebuildFindsImagesOfAnotherGeneration`, for heard images, returned images and a returned peer. On real processes all 60 reads are refused.

**Cost.** One element of `KnownRuns` for each former disk of an unheard node. By reading, a replacement disk that has logged no revision can now be unheard.
