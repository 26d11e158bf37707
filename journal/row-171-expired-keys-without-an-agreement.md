# Without an agreement, a slow clock served expired keys

**Found by** a review of [an earlier fix](expired-keys-served-after-restart.md). The simulation reproduced it.

**Symptom.** After a power cut, two nodes returned, and the primary's clock was slow. After a lease and 2 s it served a key that had expired in the outage.

**Cause.** When the wait for an agreement ended, the node's own clock decided, although the leader knew a later one.

**Fix.** Until an agreement, the leader sends the upper median of the votes to each node that is behind it. Its own clock joins a single vote. The node
treats a key as due by the later of the two times. That deletes nothing: only the committed time does.

**Test.** `TestSlowClockOfTwoServesNoExpiredKey`.

**Cost.** One more field in an assignment. [Row 170](row-170-two-clocks-disagree.md) now also affects a restarted primary whose own clock is the earlier one.

**Still open.** If the only rack that answers shares the leader's slow clock, no reading contradicts it (`TestOnlyMachineHasASlowClockAfterARestart`).
The leader and the node then have the state of a short outage, in which a lone reader must serve the key. The other metadata members' clocks could tell,
but the leader does not receive them. That was not attempted.
