# A salvage of many blocks exceeded the size of a manifest

**Found by** an independent test of the core. 500 consecutive lost blocks with keys of 4 KB stayed `DAMAGED`, although a live copy had every write.

**Cause.** Each block became a table and a gap, with four keys in the manifest. The primary refused the result, and repeated the salvage.

**Fix.** The gaps of one file share their new tables. Adjacent ones are joined, and one that hides nothing is dropped. If the donor cannot read a group of gaps, each half is tried.

**Tests.** `TestSalvageOfManyBlocksWritesFewTables`, `TestSalvageOmitsOnlyTheGapsThatTheOlderCopyCannotRead`. The first case now ends within 5 s, and one of 16,000 blocks within 10 s.

**What remains (row 240).** Each separate range above an older table keeps its gap, and 400 of them with keys of 4 KiB still exceed a manifest
(`TestSalvageOfScatteredBlocksWithLongKeys`). No cost is known.
