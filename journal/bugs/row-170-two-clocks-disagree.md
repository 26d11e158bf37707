# A key between two wall clocks cannot be read

**Found by** a review of [an earlier fix](slow-clock-blocks-due-keys.md).

**Symptom.** Only two wall clocks have answered since an election, and they disagree. A key whose expiry is between them answers `TRYAGAIN` until a third
clock answers or the earlier one passes the expiry. The documents had promised that it expires by the earlier clock.

**Cause.** Only the racks voted, although a leader always has a quorum of members with clocks of their own.

**Fix.** [The members' clocks](row-171-expired-keys-without-an-agreement.md) add one vote between racks that disagree, if those of two machines agree.
The median of the three lies between the racks' clocks.

**Tests.** `TestMembersDecideBetweenTwoRacks`, `TestMembersThatDisagreeDecideNothingBetweenTwoRacks`, `TestMemberClocksExpireKeysAfterAnOutage`.

**Still open** if the members cannot decide either: all are on one machine, or only two answer and they disagree. No answer is safe then. Take clocks that show 10:00 and 12:00 after a power cut, and an expiry of 11:00. The cluster has the same state whichever is right.
If it is 10:00, "absent" lets one wrong clock delete a key. If it is 12:00, "present" serves a key that expired in the outage, and a `PERSIST` keeps it
for good. The leader's clock cannot decide, because it [may be one of the two](one-slow-machine-expires-keys.md).

`TestSlowClockOfTwoServesNoExpiredKey` expects the refusal as a failure.
