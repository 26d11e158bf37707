# An empty restart was offered beside known copies (row 2311)

**Found by** independent tests of recorded requests and of the operator commands, on 3dd9de4.

**Symptom.** The report said that an approval restarts the partition empty while its nodes were starting, or while a complete copy was in quarantine. It mentioned neither.

**Cause.** The diagnosis knew only live nodes, and only their replicas.

**Fix.** A node tells the members that it is starting while it reads its log (row 3606), so the leader names each such awaited node, and the advice is to wait for it.
For a report that restarts a partition empty, the leader also asks every live node for its quarantine, and names the holders and the nodes that did not answer.
The approval is not refused, because a node that never finishes its start would then block it. A process that has not connected yet counts as down.

**Tests.** `TestEmptyRestartNamesTheNodesThatAreStarting` and `TestEmptyRestartNamesAQuarantinedCopy`.

**Cost.** Such a diagnosis takes a second round trip to the nodes, of at most 0.6 s.
