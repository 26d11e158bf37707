# A standalone ioredis client can get `MOVED`

**Found by** an independent test of redis-py, and for ioredis by reading. A unit test shows the wrong recognition.

**Cause.** A node treats the distinct slots of a connection as independent. CRC-16 is linear, so the first 20 or so of a series of keys can all be one node's. That connection then counts as a
cluster client's for good. It gets one `MOVED`, and then `TRYAGAIN:` for that command's keys until it reconnects. Those commands are not applied.

**Partial fix.** The standalone client of version 6.2.0 sends `CLIENT MAINT_NOTIFICATIONS ON`, and the cluster client does not. Such a connection gets no `MOVED`, nor does one of an
earlier version (`TestIORedisWithNotificationsIsNotRedirected`). The bug remains with `protocol: 2` or `maintNotifications: "disabled"`.

A foreign key does not refute the proof, because the cluster client sends those too. Dropping the proof when no resend follows would still leave the first error.

**Test.** `TestConsecutiveKeysProveNoClusterClient`.

**Later.** [Two ports](../two-resp-ports.md) replaced the guess about the client.
