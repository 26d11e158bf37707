# A returning gone node outranked the rebuild

**Found by** an independent test of the metadata service. A node named in `--gone` returned with a higher term and halted the service. The
next rebuild voided 300 of 500 writes.

**Cause.** The rebuilt terms rose only above those of the heard nodes, and the next rebuild ordered records by revision.

**Fix.** Terms skip 100,000 ahead when a node is unheard. A later rebuild keeps the approved branch, because it
[covers](row-094-restamped-record.md) the old copy.

**Test.** `TestGoneNodeWithHigherTermsReturnsAsAStaleCopy`, with and without a second rebuild.

**Cost.** None measured. Two rebuilds that each name all the other's nodes as gone can still share terms. The service then halts, and a
third rebuild finds two branches.
