# A provisional diagnosis omitted a lost block (row 466)

**Found by** an independent test, on real processes. After a power cut, and without a quorum, `diagnose --keys` put none of 36 damaged keys at risk. It exited with 3.

**Cause.** A node reads its damaged files only once it has registered, and its view did not say that its evidence was incomplete.

**Fix.** In cluster version 3 the view says so. The node is listed under `unresponsive`, and the keys of its diagnosed partitions are at risk.

**Cost.** One more field in the view. The flag covers the node, so the keys of its intact dead partitions match too.

**Test.** `TestProvisionalDiagnosisNamesTheNodesWithUnreadFiles`.
