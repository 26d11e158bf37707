# A correction of the clocks can keep `clock_jumped` (row 4107, partly open)

**Found by** an independent test of the fix of row 2133, which caused it. No key is lost, and `salvor clock confirm` ends it.

**Symptom.** The condition lasted although every clock was right: after a node had missed a confirmation, after a wrong start that a running node had outlasted, and after an election during a dispute of the members.

**Cause.** A witness didn't tell where its time came from, so an outdated one counted like any other.

**Fix.** The metadata stores the number of confirmations, and witnesses [have a rank](row-2133-clock-invariant.md). `clock confirm` returns once it is stored.

**Tests.** `TestNodeThatMissedAConfirmationRevivesNoJump`, `TestCorrectionOfTheMembersAfterAnElectionEndsTheirDispute`, and the property test. On real processes, the first case raised the condition again only before the fix.

**Open, without a possible fix.** If all processes have started with wrong clocks, their correction looks like a wrong jump, which must delete nothing. A correction while the cluster is stopped looks like row 4106.
The earlier code accepted some of those by their moment or size, and that was the loss of row 2133. `TestCorrectionAfterARestartAndAnElection` is the expected failure.
