# A standalone ioredis client can get `MOVED` (open)

**Found by** an independent test of redis-py, and for ioredis by reading. A unit test shows the wrong recognition.

**Cause.** A node treats the distinct slots of a connection as independent. CRC-16 is linear, so the first 20 or so of a series of keys can all be one node's. That connection then counts as a
cluster client's for good, and gets one `MOVED` a second. Those commands are not applied.

No fix has been tried. A foreign key does not refute the proof, because the cluster client sends those too. Dropping the proof when no resend follows would still leave the first error.

**Test.** `TestConsecutiveKeysProveNoClusterClient`.
