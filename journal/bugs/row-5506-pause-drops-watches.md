# A pause of a node made libraries commit transactions without their `WATCH` (row 5506)

**Found by** an independent test of the clients, on 76fac1a5.

**Symptom.** After 0.3 s of SIGSTOP, 32 of 32 standalone ioredis clients, and 4 to 7 of 24 cluster clients of redis-py, overwrote a watched key without an error.

**Cause.** A node closes its connections after a pause, so that no late command runs. Both libraries reconnect, and send the rest of the transaction without the watch.

**Fix.** A connection with watches stays open until its `EXEC`, which answers null, or for the request timeout. It starts no command on a key, so nothing runs late.

The first version accepted a new `WATCH` on that connection, and counted its timeout from the pause. The same test then lost 1 to 6 updates at the close, 4 s later. Such a `WATCH` is now refused,
and the timeout starts with the connection's next command (`TestPausedConnectionStartsNoFurtherWatch`).
That in turn had lifted the limit on a stalled command (`TestStalledCommandClosesAPausedConnection`).

**Rejected:** letting that connection resume its work. The node would have to tell the input from before the pause from later input, also behind a full socket buffer.

**Test.** `TestPauseFailsAWatchedTransactionOnItsOwnConnection`. On real processes, the two libraries lost no update in 8,704 and 2,448 transactions.

**Cost.** A client that abandons its transaction after the first refusal, without `UNWATCH`, gets `TRYAGAIN` for 4 s: 1,203 times among those 32 clients.

**What remains** is a library's own resend after a crash or a stop, as with Valkey. [Connect](../../docs/connect.md#timeouts-and-resends) has the settings that prevent it.
