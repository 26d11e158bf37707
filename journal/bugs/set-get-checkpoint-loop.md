# `SET ... GET` made every write start a checkpoint

**Found by** an independent test of conditional writes.

**Symptom.** After one `SET ... GET` of 900 kB in each of 128 partitions, one-byte writes fell from 11,520 to 300 in 4 s.

**Cause.** A manifest kept up to 1 MiB of previous values for retries, and its install entry counts toward the memory table. Once those entries alone
filled it, the node asked for checkpoints that could free nothing.

**Fix.** The previous values of all of a node's manifests get a quarter of the memory table.

**Test.** `TestPreviousValuesInManifestsDoNotFillTheMemoryTable`.

**Cost.** With many replicas on a node, a smaller `SET ... GET` ends as `UNKNOWN` if it is retried after a checkpoint.
