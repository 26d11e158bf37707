# A slow bootstrap was reported as a missing leader

**Found by** CI, in which every rolling upgrade failed after 17 s, and by a repetition with slow syncs.

**Symptom.** `bootstrap` failed with "no metadata leader answered" and advice on the quorum, while the leader was storing the new cluster.

**Cause.** A leader that was not ready gave the same error as a follower. The bootstrap continues after such an answer, so the tests that tried once were wrong too.

**Fix.** The leader answers with a `WaitError` that names the definition, the partitions or a node that has not registered, and says to repeat the command. `local up` and the tests of `internal/server` repeat it.
A drill repeats each request to the leader for its scenario's timeout, instead of 10 s.

**Test.** `TestSlowBootstrapNamesWhatItWaitsFor`.

**Cost.** None.
