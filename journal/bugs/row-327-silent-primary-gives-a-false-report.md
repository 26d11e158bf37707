# A serving partition is reported to restart EMPTY (row 327)

**Found by** an independent test of the fix that makes a node with an unread damaged file count as incomplete. At cluster version 2, for 1 to 2 s after
a restart, `diagnose` gave a serving partition with one lost block a report of all its decrees. The token was refused, and nothing was lost.

**Cause.** That fix caused it. At version 2 such a node sends no evidence at all, and the leader decided on what remained. It dropped the resulting report only for
a partition that it had no other reason to list. Any server that missed the survey's timeout had the same effect.

**Fix.** If the server of a partition has sent no evidence, and the other evidence proves no end of the history, a diagnosis has no loss report for it. It names the
node in `unresponsive` and exits with 3. `diagnose --partition` gives the reason. A first version asked whether the server had missed the timeout,
and so overlooked one that had connected during the survey.

**Tests.** `TestServingPartitionWithASilentPrimaryHasNoReportOfDecrees`. On real processes the false report appeared in 5 of 8 restarts before the fix, and in 0 of 4 after it.

**Limit.** At version 2 the node's evidence of dead partitions is absent for the same time. Their reports list it as unresponsive, and an approval is checked against fenced evidence.
