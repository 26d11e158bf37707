# A new leader ignores the clocks that could dispute a wrong start (row 4100)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md). The earlier code lost the same keys.

**Symptom.** Two of three racks restarted with clocks a year ahead, and the running node reached the new leader 6 s late. The first read deleted 100 of 100 keys.
So it did when all nodes restarted with such clocks across an election, although every member's clock was right.

**Cause.** After the first agreement, a node's former time could only end a dispute. The members' clocks counted only while the racks disagreed.

**Fix.** A leader that has started without a node's former time takes the first that arrives. Until then it takes the members' time, if those of two machines agree.

**Tests.** `TestRunningNodeThatReachesANewLeaderLateOpensADispute`, `TestMembersDisputeTheClocksOfRestartedNodes`, `TestOneWrongMemberDisputesNothingAfterARestart`.

**Cost.** After a restart of all nodes, two members with the same wrong time raise `clock_jumped`, until they are corrected ([row 4104](row-4104-corrected-members-keep-a-dispute.md)). If the members are wrong too, a time that is committed before the running node answers stays.
