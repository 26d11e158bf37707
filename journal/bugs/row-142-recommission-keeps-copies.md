# A recommissioned node keeps its replaced copies (row 142)

**Found by** an independent test of the operator's commands: the node held 13 MB of tables for 8.5 MB of copies.

**Cause.** The copies of a decommissioned node that was down left their records, so nothing ever retired them.

**Fix.** It came with `rebuild-admission.md`: a node reports the partitions that it holds, and the leader lists an unknown copy as a former one
(`meta/plan_unlisted.go`). That needs cluster version 3. The first case now holds 8.5 MB.

**Test.** `TestRecommissionedNodeDeletesItsReplacedCopy` fails without that report.

**Cost.** The members verify each such partition once more.
