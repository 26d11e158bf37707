# After a restart during a jump, the feed has the jumped time (row 5001)

**Found by** an independent test of the fix of row 5503.

**Symptom.** All clocks were 2 h ahead when the power was cut. The writes of the first 0.5 s had that `time` in the feed, so a consumer removed 90 live keys.

**Cause.** Primaries serve before the leader has a time for them, and an assignment without one named no dispute.

**Fix.** Such an assignment names the distance to the earliest time that is possible: that of a witness, or of any clock that isn't behind the stored time, less the stored jump.
That also covers one wrong machine of two, with which the clocks never agree.

**Test.** `TestFirstEntriesAfterARestartDuringAJumpNameIt`, `TestEntriesNameTheDistanceOfTwoClocksThatDisagree`. On real processes, no line has the jumped time.

**Cost.** If the clocks were corrected in the outage, those lines are early by the jump, which removes no key.
