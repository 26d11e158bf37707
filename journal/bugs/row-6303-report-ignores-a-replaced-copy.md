# Row 6303: a loss report offered an empty restart beside a running copy

**Found by** an independent test of approvals.

**Symptom.** A node was decommissioned while it was down, and replaced. The other nodes were then lost, and it returned with every write. `diagnose` said "no copy is reachable", and offered
to restart the partition EMPTY, also after `recommission`.

**Cause.** A recovery and a loss report ask only the copies that the record lists. The leader [lists a returned copy again](row-142-recommission-keeps-copies.md), but did so only in a partition with three members, to delete it.

**Fix.** It also does so in a partition without a server. The copy is then a survivor like any other that has left the write set. The record of a forced rebuild, of a stopped partition or of a pending restore stays as it is.

**Test.** `TestApprovalKeepsTheReplacedCopyOfADecommissionedNode`. On real processes the approval keeps every key, with and without `recommission`, and the return of the write set needs no approval.

**Cost.** One more epoch of such a record.
