# Row 3102: an abandoned forced rebuild displaces a later proven one

**Found by** an independent test of the fixes of rows 2103 and 2104; 3dd9de4 has it too. One of nine nodes was force-rebuilt, which nothing confirmed. The other eight then gave a proof, and
took 500 writes. The first node returned and halted them. A plain `meta rebuild` called that node's log proven, and its approvals lost 550 of 600 writes.

**Cause.** A forced epoch outranks a later proven one, and its reports excuse every other branch. The rebuild asked for no choice before the first approval, because a repetition would keep those
writes. But a repetition reads only the epoch that the forced rebuild has replaced.

**Fix.** A confirmed entry of an epoch outside the selected lineage always needs `--keep`. If the discarded epoch has no known confirmation, its nodes count as unheard, so the kept log is proven
as if they were down, and no approval is needed.

**Test.** `TestAbandonedForcedRebuildDoesNotDisplaceAProvenOne`.

The halt itself was [row 2402](row-2402-entry-of-an-abandoned-rebuild.md).

**Cost.** One more case in which a rebuild needs `--keep`.
