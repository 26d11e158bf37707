# A salvage of many blocks exceeded the size of a manifest

**Found by** an independent test of the core. 500 consecutive lost blocks with keys of 4 KB stayed `DAMAGED`, although a live copy had every write.

**Cause.** Each block became a table and a gap, with four keys in the manifest. The primary refused the result, and repeated the salvage.

**Fix.** The gaps of one file share their new tables. Adjacent ones are joined, and one that hides nothing is dropped. If the donor cannot read a group of gaps, each half is tried.

**Tests.** `TestSalvageOfManyBlocksWritesFewTables`, `TestSalvageOmitsOnlyTheGapsThatTheOlderCopyCannotRead`. The first case now ends within 5 s, and one of 16,000 blocks within 10 s.

**The rest (row 240).** Each separate range above an older table kept its gap, and 400 of them with keys of 4 KiB still exceeded a manifest.

Once the gaps' keys exceed 1.5 MiB, a salvage now replaces each series of accepted gaps by one that spans it. First it copies every older record that is visible in
that span to new tables above the gap, so no read changes its result. A span with a lost record is halved, and the part with that record keeps its gaps.

**Tests.** `TestSalvageOfScatteredBlocksWithLongKeys` and `TestJoinedGapsKeepTheOlderRecordsBetweenThem` fail without it. With the threshold at 0, so that any two gaps
were joined, the damage sweeps and 1,650 schedules passed. Of the engine's tests, only one that counts files failed.

**Cost.** Such a salvage copies up to all older tables, whose space the next full merge frees. A disk without that space keeps the gaps, and the salvage is repeated.
