# A stale returned peer exposed an intact disk as an image (row 363)

**Found by** an independent test of the rebuild. A node started once on an empty mount point, a peer stopped, and the node got its disk back. After an
election and `meta rebuild --gone` for the peer, the peer's return left 9 of 24 partitions dead until approvals.

**Cause.** A regression of [row 210](row-210-drop-erases-image-evidence.md). The peer named the run on the empty mount point. No common leader showed that the disk's
later revisions were of that run's branch, and a disk lists no run of another generation.

**Fix.** The disk's own definition has the last run of each replaced generation, which shows that the disk follows it on one branch. `listReplacedRuns` adds those runs.

**Test.** `TestRebuildAcceptsADiskThatHasResumedItsGeneration`. On real processes every partition recovers without an approval.

**Cost.** A heard disk's summary grows by one run ID for each former disk.

**Still open (row 365).** If the substitute started again after the peer had stopped, the peer names a run that no definition lists, and the disk still counts as
an image unless it has [resumed under the same leader](row-366-two-starts-on-an-empty-mount-point.md) (`TestStalePeerNamesAnEarlierRunOfASubstitute`). Excusing every run of a replaced generation was rejected: it would also excuse the images of
[row 362](row-362-image-of-a-later-generation.md) that have met restored members. An exact fix needs the revision at which each generation ended in the definition.
