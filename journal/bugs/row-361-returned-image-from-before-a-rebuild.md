# Returned images from before an earlier rebuild proved a stale partition (row 361)

**Found by** an independent test of the rebuild. All three nodes of a partition returned, after `meta rebuild --gone`, on backups from before an earlier
rebuild. 40 of 60 acknowledged writes read nil, without a report.

**Cause.** `predatesKnownRun` took a disk to have seen an entry if either its term or its index was high enough. A rebuild on emptied members raises the
terms and restarts the indexes, so the images had a lower term and a higher index.

**Fix.** That of [row 360](row-360-returned-image-of-an-earlier-generation.md): `predatesFormerRun` orders revisions by term first. The old comparison
remains as a further reason to refuse, because stored runs may lack the entry that names them.

**Test.** `TestReturnedImagesFromBeforeAnEarlierRebuildAreNoWitnesses`. On real processes all 60 reads are refused, with backups of cluster version 2 and with
a halted service.

**Cost.** None found.
