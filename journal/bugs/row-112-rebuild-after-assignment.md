# A new copy without a record cost an approval

**Found by** an independent test of the metadata service. With every disk intact, `meta rebuild` left a partition dead, with 2^40 decrees at
risk.

**Cause.** The rebuild wanted a record from every copy, also from a learner that had stopped before it stored one.

**Fix.** Only the write set must hold one. The old rule also caught some wiped disks, which [the check of
runs](row-096-images-as-witnesses.md) now does.

**Test.** `TestRebuildNeedsNoRecordOfANewCopy`.

**Cost.** None.
