# Row 4302: a held log without its catalog, and a stale index

**Found by** a review of `node/holder`, and then shown by unit tests; 3dd9de4 has all three.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node with a deleted `metadata/catalog` counts as heard in a proof | Only the node's log showed that it had held entries, and that lags by a heartbeat. So this needed a power cut just after the first entry | A missing catalog beside a segment with data is a loss | `TestMissingCatalogIsALossOnlyBesideFrames` |
| A catalog that is deleted or damaged under a running node makes it unheard at its next start | Nothing read the file again | The hourly check rewrites it | `TestScrubRewritesTheCatalog` |
| A node panics when a rebuild reads an entry | The listing had indexed a frame whose write had failed, and the next frame replaced it | The read fails, so the rebuild uses another disk | `TestReadOfAnOverwrittenFrameFails` |

**Cost.** None.

**Suspicions that lose nothing.**

- `applyBase` forgets a loss that ends at the base. The node still reports the base as confirmed, which contradicts any shorter log, and each listing scans the segments again.
- A member takes its last Raft frame for a torn write if a power cut loses the header and both copies are damaged. The leader acts only on entries that nodes hold, and those halt a service that lacks one.
- A forced rebuild does not skip a corrupt lineage object any more: `TestForcedRebuildTakesNoEmptyMountPointOrDamageForAnEmptyArchive`.
