# A node from before the upgrade makes its intact peers count as images (row 367, open)

**Found by** an independent test of the fix for [row 211](row-211-image-forgets-its-own-starts.md), which caused it.

**Symptom.** A node stops at cluster version 2. The leader changes, and its peers trim their logs, restart and are upgraded. A rebuild on emptied members that hears the
stale node takes all four peers for images, and 10 of 10 partitions need an approval. Naming it in `--gone` proves all 10, until it returns.

**Cause.** Its records name runs from before the upgrade. The peers list neither those runs nor their leaderships, so nothing shows that they are on its branch.

**The attempt that failed.** Taking a source without leaderships for no evidence accepts the intact peers. It also accepts images that were upgraded with restored members, which
give the same evidence: the rebuild then served a partition without an acknowledged write. That loss is worse than the approvals, so the rule stays.

**Tests.** `TestPeerOfClusterVersion2ExposesIntactUpgradedDisks` shows the bug, with 33 leaders in place of the trim. `TestPeerOfClusterVersion2ExposesUpgradedImages` fails with the attempt.
