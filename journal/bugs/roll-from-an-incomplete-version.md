# A roll from an unreleased build of version 3 lost every node (row 292)

**Found by** rolling clusters of real processes that 771fefd and 3f2b902 had finalized to cluster version 3.

**How it showed.** With the members restarted first, the first `drain` never ended, and `status` showed 0 of 4 nodes alive and every partition dead. In another run of 3f2b902, an old
member exited with `a field that this program does not know is set` after a node failed. With the nodes first, 771fefd lost a node.

**Cause.** Version 3 gained fields after those commits, such as `FormerRun.Ballot`. Both programs declared versions 2 to 3, so nothing kept them apart, and the old one
could not decode the new leader's records.

**Fix.** The roll is refused, not made to work. The new program's build string ends in `/3.1`, and one without that counts as complete only for version 2. A new member exits
before it leads if its leader or a majority runs such a program in a cluster of version 3. A new leader refuses such a node, and `upgrade finalize` and `bootstrap` do not choose version 3 beside one.

**Not done.** Making the roll work needs a cluster version 4 and a condition on each later field. A new node does not refuse old members, and may write an `identity` that the
old program cannot read. If the majority of members is replaced at once while old nodes run, those are refused and exit.

**Tests.** `TestRollingUpgradeFromAnIncompleteVersionIsRefused` runs 3f2b902. `TestMemberStopsOnlyForALeaderOrMajorityThatLacksFields`,
`TestNodeIsRefusedWithBothValuesNamed` and `TestFinalizeWaitsForAProgramThatLacksFieldsOfTheVersion` cover the rules.

**Cost.** Such a cluster needs a full stop. The upgrade from 877d2b1 is unchanged.
