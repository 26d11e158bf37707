# Row 2401: a busy leader takes its own entry for a rollback

**Found by** an independent test of the metadata service, on 3dd9de4. With no fault, six concurrent `rebuild estimate` commands halted a cluster of 16,384 partitions within 15 s.

**Cause.** A contended event loop flushes once in 64 events, and only a flush applies a confirmed entry. If one batch has the confirmation of an entry and the commit of the next, the
holders learn of a confirmation outside the applied lineage, and report it. `checkDisk` exempted a pending entry only as the held revision.

**Fix.** [It is exempt as the confirmed revision too](halt-by-a-pending-confirmation.md). That entry could not prove the cause, because its test edits a heartbeat. With the exemption the
reproduction on real processes ran for 150 s without a halt.

**Test.** `TestContendedEventLoopDoesNotHaltTheLeader` runs a simulated cluster's leader on the server's own `eventLoop`, with an event always waiting, and edits no message. It halts without the exemption.

**Cost.** None.
