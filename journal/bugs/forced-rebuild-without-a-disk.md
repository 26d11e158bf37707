# A forced rebuild that hears no disk refuses every node

**Found** on real processes. The nodes lost power after they had halted the emptied members, and `meta rebuild --force` succeeded. Each node was then refused as one of
another bootstrap, so a repeated rebuild heard none.

**Cause.** Without a disk, the definition came from the cluster file, whose origin is `UnrecordedOrigin`.

**Fix.** The rebuild is refused, and stores nothing. Taking the origin from the first node that returns was rejected: a wrong mount could then decide it.

**Test.** `TestForcedRebuildNeedsADiskOfTheCluster`.
