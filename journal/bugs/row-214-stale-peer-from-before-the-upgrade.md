# A stale node of cluster version 2 turns intact peers into images (row 214, closed later)

**Found by** an independent test of the fix for row 211, on real processes. That fix introduced it.

**Symptom.** A node is off from before the upgrade from 877d2b1. The leader changes, and its peers restart and trim their logs before `upgrade finalize`.
A rebuild on emptied members that hears the node takes its peers for images, so 10 of 10 partitions need an approval. Nothing is lost.

**Cause.** The node's records name runs that the peers have forgotten. The lists of leaderships start at the upgrade, so none connects the disks.

**The attempt.** Counting a record from a disk of version 2 as no evidence removes the symptom, and loses writes: images that a restored service has upgraded also
list only later leaderships. `TestRebuildFindsImagesThatTheRestoredServiceHasUpgraded` failed with that change, so it was withdrawn. A common seal would not
separate the cases either: a run can register after the record's last seal, and checkpoints prune the seals.

**Test.** `TestStalePeerFromBeforeTheUpgradeExposesIntactDisks` is marked as an expected failure.
