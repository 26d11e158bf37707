# Row 5412: a repeated replay applied an increment that a later lost write had undone

**Found by** a property test that repeats each replay, and lets expiries pass.

**Symptom.** `INCR k` and a later `SET k 5` were lost. The first replay withheld the increment, whose key had expired, and applied the `SET`. The second applied the increment, left 6, and exited with 0.

**Cause.** An increment or an append adds to any changed value, and the replay of the `SET` counted as such a change.

**Fix.** It is `undecidable` if the replay of a later lost write has assigned its string or element.

**Test.** `TestRepeatedReplayAddsNothingToALaterLostAssignment`, and `TestRepeatedReplayKeepsAWithheldIncrementListed` on real processes.

**Cost.** None.
