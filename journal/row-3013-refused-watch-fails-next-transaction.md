# Row 3013: a refused `WATCH` discards the next transaction of a pooled connection (open)

Found by an independent test with redis-py.

**Cause.** The node cannot tell whether the client has read the refusal, so it discards the next transaction. redis-py sends no `UNWATCH` before it reuses the connection. No fix was tried.

**Test.** `TestTransactionAfterARefusedWatchThatTheClientHasRead`, as an expected failure.
