# A mostly unreadable log file stopped a node for good

**Found by** an independent test of the log. 70 unreadable sectors failed every start, even with `accept-lost-files`. Two zeroed sectors of
a side file caused a refusal.

**Cause.** The scan failed in order to erase nothing, and a start had no way to run without changing the log.

**Fix.** Such a start makes a read-only run. It donates data, is no witness, and changes only the identity, which keeps the log's known end.
A later start that can read the sectors is a witness again, and `accept-lost-files` gives them up. Catching up at once was rejected: the new
records would truncate the ones that return. The simulation accepts the loss, and no longer wipes such a node.

**Tests.** `TestNodeWithAnUnreadableLogFileIsAWitnessOnlyOnceItsSectorsReturn`, which also inspects the disk,
`TestReadOnlyRunVerifiesNoTail` and `TestReadOnlyRunDonatesBlocksAndRejoinsAfterAnAcceptedLoss`.

**Cost.** The node holds no role until an operator restarts it.
