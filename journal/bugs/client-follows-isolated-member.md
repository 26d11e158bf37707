# A client kept following a member that was cut off

**Found by** a review. A test with fake members reproduced it.

**Symptom.** A client that could not reach the metadata leader took its routes from a follower. When that follower lost the leader too, the client got
no new route, although the third member had them.

**Cause.** The follower's keepalives kept the stream open, and only a leader's stream could replace it. The client asked a follower for its leader only before it subscribed.

**Fix.** The client keeps asking. While its follower names no leader, one that does replaces it.

**Test.** `TestSubscriptionLeavesIsolatedFollower`.

**Cost.** Without a reachable leader, a client probes every member instead of all but one.
