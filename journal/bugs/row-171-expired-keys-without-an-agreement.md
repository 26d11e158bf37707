# Without an agreement, a slow clock served expired keys

**Found by** a review of [an earlier fix](expired-keys-served-after-restart.md). The simulation reproduced it.

**Symptom.** After a power cut, two nodes returned, and the primary's clock was slow. After a lease and 2 s it served a key that had expired in the outage.

**Cause.** When the wait for an agreement ended, the node's own clock decided, although the leader knew a later one.

**Fix.** Until an agreement, the leader sends the upper median of the votes to each node that is behind it. Its own clock joins a single vote. The node
treats a key as due by the later of the two times. That deletes nothing: only the committed time does.

**Test.** `TestSlowClockOfTwoServesNoExpiredKey`.

**Cost.** One more field in an assignment. [Row 170](row-170-two-clocks-disagree.md) now also affects a restarted primary whose own clock is the earlier one.

## The only rack shares the leader's slow clock

**Cause.** No reading contradicted that clock, because the leader did not read the other members' clocks.

**Fix.** While the racks' votes are not decisive, the leader reads each member's clock five times a second, in a Raft handshake. The members of two or more
machines then vote instead of a single rack. A late reading has no vote, but still bounds the time from below. A node also keeps the latest time that it was
told until an agreement. It used to forget that time when the later clock fell silent, and served the key again.

**Rejected unbuilt:** one vote for each address. A member and a node can share a clock under two addresses, and would outvote a correct member, as in
[an earlier bug](one-slow-machine-expires-keys.md).

**Tests.** `member_clocks_test.go`, and `TestMemberClocksExpireKeysAfterAnOutage` on real processes.

**Cost.** One field in the handshake, which older programs ignore. With one rack and two members up, a wrong clock on the follower now has the effect of row 170.
Before, only one on the leader had. Two members whose clocks are both ahead now outvote a single rack.

## No fix is possible with one clock

The bug stays open if all members are on the slow machine (`TestOnlyMachineHasASlowClockAfterARestart`). A key expires at 11:00, and the power fails at 10:00.

1. One machine returns at 12:00, and its clock shows 10:01.
2. It returns at 10:01, and its clock is right.

Its disks and clocks are equal in both. In execution 2 the key is an acknowledged write that has not expired, and a single live replica must serve it.

**An attempt that failed.** A restarted node held every key with an expiry until two clocks agreed, without a timeout. That refuses execution 2 as well, and failed
`TestSlowClockOfTwoServesNoExpiredKey` and `TestMembersThatDisagreeDecideNothingBetweenTwoRacks`.

**Rejected unbuilt:** refusing if the clock is behind the newest log entry, as it is in the test. Execution 1 passes that check.
