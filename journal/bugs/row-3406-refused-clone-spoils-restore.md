# A refused clone's batches spoil the original's restore (row 3406)

**Found by** an independent test of the fixes of rows 2133 and 2136.

**Symptom.** After a refused clone had run, the latest point had a false gap. If its clocks were ahead, every restored key with an expiry was absent.

**Cause.** The clone stored no record, but went on storing batches, from which a restore takes the cluster time and the end of the uploads.

**Fix.** The check of the branch also precedes the batches, once the node has heard from a metadata leader.

**Test.** `TestCloneDoesNotTakeOverTheArchive`.

**Cost.** The first batch of a run waits for two listings. A clone that only its entries reveal, because the original has changed no metadata, still stores batches.
