# A restore omits writes, and names no gap

**Found by** an independent test of the operator's tools, on real processes. With one bit flipped in a batch's envelope, or one node's uploads failing for the cluster's last 17 s,
`restore --time` exited with 0, and over 300 earlier writes read nil.

**Cause.** A partition's last archived write counted as its state at every later time, unless a later object of that partition was listed.

**Fix.** A corrupt batch that may continue the partition is a gap. So is a server whose last upload precedes the cluster's by over 15 s, since an idle node uploads every 10 s.

The first version took any batch of the last archived server as its upload. A second independent test moved the partition to a node that could not
reach the store, and its predecessor's batches hid the gap. A batch now lists the partitions that its node serves. A third test did the same with
an isolated predecessor, so a node without a lease lists none (`TestIsolatedServerHidesNoGapOfItsSuccessor`).

**Not detectable.** Uploads that fail for under 15 s before the whole cluster ends look like an idle node. A last batch that is deleted from the
store looks like one that a sweep removed.

**Tests.** `TestRestoreReportsACorruptBatchAfterTheHead`, `TestRestoreReportsAServerWhoseUploadsEndedEarly`,
`TestRestoreReportsASuccessorThatNeverReachedTheStore`.

**Cost.** One more listing for each node. A partition that was dead, or without a metadata quorum, for the cluster's last 15 s needs `--allow-gaps`.
