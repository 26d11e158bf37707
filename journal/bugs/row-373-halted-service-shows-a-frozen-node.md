# A halted service showed a frozen node as alive (row 373)

**Found by** an independent test of the metadata service. For 60 s after a SIGSTOP, `status` showed 3 of 3 nodes alive, while `meta rebuild` was refused because the node did not answer.

**Cause.** The fix in `running-nodes-shown-down.md` counted any open connection.

**Fix.** The connection must have had a message within the last lease. A registered run sends heartbeats, and any other repeats its registration every 100 ms.

**Test.** `TestHaltedServiceReportsAPausedNodeAsDown`. The first case on real processes now shows the node as down.

**Cost.** One map entry for each node. Emptied members use the lease of their cluster file, so they can show a node as down between two heartbeats if the stored lease was several times longer.
