# Late heartbeats shortened a relative expiry

**Found by** a review. The simulation reproduced it.

**Symptom.** With a lease of 20 s, the first heartbeats reached a new leader 3 s late. A key with a TTL of 20 s was then absent after 19 s.

**Cause.** A late reading looks like a wall clock that is behind. The leader agreed on that time, a primary counted the TTL from it, and the next
readings moved the time ahead. Two equal updates in a row were taken as evidence that no reading was queued, but they had used the same readings.

**Fix.** A heartbeat names the newest renewal that its node has received. The reading counts only if this leader sent that renewal within the last 0.75 s.

**Test.** `TestLateHeartbeatsAtANewLeaderShortenNoTTL`. Its first version passed without the fix: one punctual node and the leader had agreed at once.

**Cost.** A new leader agrees one heartbeat later. With a lease above 2 s, a node answers each renewal with one more heartbeat.
