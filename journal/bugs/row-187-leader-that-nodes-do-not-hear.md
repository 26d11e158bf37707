# A leader that most nodes did not hear kept leading

**Found by** an independent test of [the fix for row 126](row-126-leader-cut-from-nodes.md). Writes stopped for as long as the leader's messages reached no node,
or the leader was cut from two of three.

**Cause.** A member counted each node that it heard, whether or not the node heard it. And the successor needed twice the leader's count, although a follower
hears only the nodes that have lost the leader: two is not more than twice one.

**Fix.** A node's probe names a member that is silent. That member answers, and does not count the node until it confirms. Any higher count now suffices, if it
holds across three checks. Counting only the leader's one-way links was rejected: nodes that hear no member would have passed the leadership in a circle.

**Test.** `TestLeaderThatMostNodesDoNotHearHandsOver`, `TestNodeThatDoesNotHearAMemberIsNotCounted`.

**Cost.** A node without a leader gets about two answers a second from each member. The probe uses an existing field, which older members ignore. A leader that
still reaches half of the nodes stays, and the others count as down.
