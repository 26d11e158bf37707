# Row 2113: two bad sectors destroyed a whole quarantine item

**Found by** an independent test of the storage core, on real processes.

**Symptom.** One bad sector in each of an item's two copies, at different offsets, made all its 3,000 writes unreadable. The scrub advised removing the file.

**Cause.** A mirrored file has one checksum for each copy, which suits small values. No reader combined the copies.

**Fix.** `vfs.ReadMergedMirror` takes each unreadable sector from the other copy. Where both are readable and differ, it tries the combinations against the checksum: first of whole
runs, and then of single sectors. The scrub rewrites the item.

**Rejected.** A checksum for each sector. It needs a new format, and would not help the items that exist.

**Test.** `TestItemSurvivesWhileEachSectorIsIntactInOneCopy`. On real processes all 3,000 writes are replayed.

**Cost.** Each read of such an item hashes up to 16 GiB in each of the two searches, until a scrub repairs it. Silent damage in more runs than that permits, or the same sector of both copies, still
costs the whole item.
