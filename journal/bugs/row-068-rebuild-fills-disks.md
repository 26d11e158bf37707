# A rebuild takes the space of live writes (row 68)

**Found by** a recreation of other stores' public bug reports. With six disks at 65% and a rack lost, all 24 partitions became read-only for good.

**Cause.** A target kept a tenth of its disk free, but a partition doubled between merges.

**Fix.** A target keeps half of its data and its largest partition free, and returning copies wait for space (`rebuild-progress.md`).

| Outcome | Test |
| --- | --- |
| The rebuild stops, with an alarm | `TestIncident68RebuildLeavesTheSpaceThatLiveWritesNeed` |
| The returning rack rejoins | `TestIncident68ReturningCopiesCatchUpWithinTheirDisk` |
| Overwrites stay within that reserve | `TestOverwritesAndMergesStayUnderTheSpaceBound` |

**Cost.** A cluster that is about two thirds full makes no new copies.

**A stale report.** The simulation found that the first test failed at some seeds beyond the default four. The leader admitted four copies by free space that had been measured
over a second earlier, and a new copy checked none itself. Two disks filled, and four partitions became read-only. Each heartbeat now measures the free space, and a new copy
starts no fetch that does not fit (`TestEachHeartbeatReportsTheCurrentFreeSpace`, `TestNewCopyDoesNotFillADiskThatShrankAfterItsAdmission`). The unchanged test passes
100 seeds. That costs one `statfs` for each heartbeat.
