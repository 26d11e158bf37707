# Frozen nodes were called starting (row 3606)

**Found by** an independent test of the fix of row 2311.

**Symptom.** After three nodes froze together with the metadata leader, `diagnose` advised for good to wait for their start.

**Cause.** That fix took an open connection without a message for a start. A node sends nothing to a follower, so after an election every silent node looked like that.

**Fix.** Only the node's own word counts. It sends a report four times a second until its event loop runs, and a report is valid for 2 s.

**Tests.** `TestEmptyRestartNamesTheNodesThatAreStarting` and `TestNodeReportsItsStartWhileTheLoopWaits`.

**Cost.** A node of 3dd9de4 counts as down until it registers.
