# Returned images of an earlier generation proved a stale partition (row 360)

**Found by** an independent test of the rebuild. Two nodes were backed up, had their disks replaced, lost power and were dropped. After `meta rebuild --gone`
they returned on the backups. With a third copy that was as old, 40 of 60 acknowledged writes read nil, without a report.

**Cause.** `predatesKnownRun` compared a returned disk only with the runs of its own generation, and the records named only those of the next one.

**Fix.** It now also applies `predatesFormerRun`, the rule for heard disks, to the known runs of every generation. `spec/images.pml` has two disks for this.

**What failed.** The first version refused true disks in four tests. A refused image registers with the rebuilt service, and that run then exposed the
disk that returned next. Runs that the rebuilt service has registered no longer count.

**Test.** `TestRebuildFindsImagesOfAnotherGeneration`. On real processes all 60 reads are refused until an approval.

**Cost.** By reading, a true disk that returns after a second rebuild needs an approval if a substitute ran between the two. A heard disk already did.
