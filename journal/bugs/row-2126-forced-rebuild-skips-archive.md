# Row 2126: a forced rebuild skips a slow archive for good

**Found by** a code review, and shown on real processes. The store answered one listing after 4 s. The rebuild did not mention it, and the approvals lost 300 of 600 archived writes.

**Cause.** The rebuild waited 3 s for the archive's lineages, and ignored errors. Its lineage then lacked the archived leadership, so the archive counted as another history from then on.

**Fix.** A timeout or an error is no absence. The rebuild asks three nodes at a time until one has read the archive, for up to a minute, and is otherwise refused before it fences a node.
`--ignore-archive-errors` is for an archive that is lost. A rebuild with a proof no longer reads the archive.

An independent test of that fix lost the same 300 writes with a `file://` store whose mount was missing: an empty mount point answered without an error, and so did a damaged lineage. Both are
errors now, and every node is asked about a directory (`TestForcedRebuildTakesNoEmptyMountPointOrDamageForAnEmptyArchive`).

**Rejected.** Adding the lineage in a repeated rebuild. An approval may precede that, and has then reported those ballots.

**Test.** `TestForcedRebuildDoesNotSkipTheArchive`, with a slow, a hung and a failing store.

**Cost.** A forced rebuild of a cluster whose store is down, or whose directory has no archive yet, needs the new option.
