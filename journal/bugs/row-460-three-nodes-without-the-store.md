# Three nodes without the store hid the archive of a dead partition (row 460)

**Found by** an independent test of the fix for [row 321](row-321-two-nodes-without-the-store.md), on real processes. Three of six nodes could not reach S3. Every fourth report
said that the archive could not be read, and its approval restarted the partition without its 500 archived writes.

**Cause.** Only a served partition asked every node. A dead one stopped after three failures in a row of the rotation.

**Fix.** The leader keeps the outcome of each node's last read. After three failures it still asks the last successful reader, and each live node whose last read has not failed, for up to 10 s.
The first version had no such bound. A second test showed that a hung store then failed an approval after 311 s on 24 nodes, which had taken 67 s.
The second version ended the read at that bound, and a third test showed that it cut off a slow reader with access. The bound now only stops the selection of readers,
so its test has readers that fail slowly in place of ones that hang.
Asking every node for every partition was rejected: an outage of the store would cause 19 million reads at the size of the brief.

**Limit.** If every node has failed and only some then regain access, the rotation finds them at three nodes for each read. Until then the report says that the archive could not be read.

**Cost.** In an outage of the store, a read takes up to 10 s and one failed attempt longer.

**Test.** `TestDeadPartitionKeepsItsArchiveWhileOneNodeReadsTheStore`, `TestSearchForANodeWithAccessIsBounded` and `TestSearchForANodeWithAccessAwaitsASlowReader`. The first case now keeps all 500 writes.
