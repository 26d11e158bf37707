# A member that kept running disputes no jump (row 5004)

**Found by** an independent test of the [new mechanism](row-2133-clock-invariant.md). The earlier code lost the same keys.

**Symptom.** All processes but a follower restarted with clocks an hour ahead, and 12 of 12 keys expired. The follower's clock was 1.3 s off, or it had run for only 20 s in an idle cluster.

**Cause.** A member took the trusted time only from an entry that its own wall clock showed to be new.

**Fix.** A follower reads the trusted time from the leader, and the round trip shows that it is recent. No wall clock takes part.

**Tests.** `TestMemberContinuesARecentTrustedTimeWhateverItsWallClock`, and `TestFollowerLearnsTheTrustedTimeOfTheLeader`. On real processes, both cases now keep all 12 keys.

**Cost.** One handshake a second from each follower to the leader.
