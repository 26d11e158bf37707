# A restarted node with a slow clock served expired keys

**Found by** an independent test of expiry.

**Symptom.** After a power cut, 4 of 12 keys were read 6 s after their expiry, and `PERSIST` kept them.

**Cause.** Partitions open before the wall clocks agree. Until then the node's own clock decided that a key was not due.

**Fix.** A new run treats every expiry as unsettled until the clocks agree, for at most a lease and 2 s. An unlimited wait was rejected: a lone reader
would serve no key with an expiry.

**Test.** `TestRestartedNodeWithASlowClockServesNoExpiredKey`.

**Cost.** Such requests wait for the agreement after a restart. [Row 171](row-171-expired-keys-without-an-agreement.md) has the case without one.
