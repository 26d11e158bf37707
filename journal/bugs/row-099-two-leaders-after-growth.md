# Restored members elected a second leader

**Found by** an independent test of the metadata service. Two of five members, restored with their old cluster file, formed a group as two
of three.

**Cause.** The handshake refused another member list before it compared the recorded run.

**Fix.** It compares the run first, also for a member that the old file lacks. If the two have committed entries meanwhile, they discard
their logs when they recover, because their terms may equal the group's.

**Test.** `TestMembersFromBeforeTheGrowthAreStale`, `TestStaleMemberDiscardsTheEntriesOfItsOwnLeader`.

**Cost.** None. While they reach no other member, nothing contradicts them.
