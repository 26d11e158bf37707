# The push `SMIGRATED` deadlocked redis-py's cluster client (row 6401)

**Found by** an independent test of the clients, on 456ccc36.

**Symptom.** After one node's crash, all threads of 2 of 8 applications that shared a `RedisCluster(protocol=3)` blocked for good.

**Cause.** With RESP3, redis-py 7.4 asks for notifications. It takes the lock of its push handler and that of its slot refresh in both orders, and a crash causes pushes and refreshes at once.

**Fix.** redis-py gets no push, as with RESP2. It asks before it sends its name, so the request of an unnamed client in its form takes effect only with the first command after the setup.

**Test.** `TestRedisPyGetsNoPushEvenDuringItsHandshake`. On real processes, none of 8 applications blocked.

**Cost.** With RESP3 too, redis-py does not learn of slots that move without a crash (row 270). A connection of node-redis without a library name gets no push before its first command.
A node cannot tell redis-py with `lib_name=None` from that, so such a client must turn notifications off.

An independent test of the fix found that a deferred request survived `HELLO 2`, so a RESP2 connection got pushes. That now cancels it (`TestReturnToRESP2CancelsADeferredSubscription`).
