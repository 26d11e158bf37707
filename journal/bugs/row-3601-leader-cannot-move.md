# The leader of a new group could not be moved (row 3601)

**Found by** an independent test of the operator commands, on 57406823.

**Symptom.** With the leader's new addresses in the cluster file, `meta add` and `status` said that no leader answered. For a sole member, `meta add` advised a bootstrap.

**Cause.** A follower named the leader but not its address, and a group that has never changed publishes no member list. A sole member on a new address founds a group of its own.

**Fix.** A follower's answer has the leader's admin address, and the tool also asks there. `meta add` warns against the bootstrap of an empty group, and names the way to replace a sole member.

**Tests.** `TestLeaderIsFoundAtTheAddressThatAFollowerNames`.

**Cost.** None.
