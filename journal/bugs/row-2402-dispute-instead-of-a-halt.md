# Row 2402: the remaining halts without a missing entry

**Found by** an independent test of the rebuilds. After the [first](row-2402-false-halts.md) [two](row-2402-entry-of-an-abandoned-rebuild.md) fixes, a node with the entries of an abandoned forced rebuild
still halted the original members if it was in a write set, or if another node stayed down. So did an interrupted rebuild that had fenced a quorum.

**Cause.** Two mechanisms were missing. A disk could not stay a witness after any entry outside the lineage, so passing the epoch would have cost its copies. And a halt was the only way to remember
a doubt across elections, and the only state in which `meta rebuild` ran.

**Rule.** The service halts only if a disk shows that the log lacks a committed entry. The unconfirmed entries of a forced rebuild are no such evidence, and neither is a promise. `findRollback` is the
one place that decides it. An unconfirmed entry of the log's own epoch does count: the members have lost it, and a lone reader may have served under it.

**Fix.**

| Case | Now |
| --- | --- |
| The node is in a write set | Its disk [keeps its generation](row-2601-intact-disk-stays-a-witness.md), and the leader passes the epoch. No operator is needed |
| A node that may have confirmed the entries is down | The leader stores a dispute, and grants no lease. It passes the epoch when that node returns, however late |
| An unconfirmed approval has changed a needed copy, the disk has followed two rebuilds, or a quorum is fenced | The same dispute. Only the operator can choose, so `meta rebuild` runs on a disputed service too |

A disputed leader has no entry confirmed. Before, it confirmed the registrations of the waiting nodes, which made a second branch for the rebuild. A wipe of the node does not end the dispute.

**Rejected.** A dispute in memory only: after an election without that node, replaced members would serve again, which the halt had prevented. An automatic rebuild: two groups of members could
replace each other in turn.

**Tests.** `checkHalt` requires the rule at every halt of every simulated run, also outside the fault model. `abandoned_rebuild_test.go` has a test for each case.

**Cost.** The third row still needs `meta rebuild`, as before. Members below cluster version 5 cannot decode a dispute, so there the service halts as before.
