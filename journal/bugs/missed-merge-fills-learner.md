# A missed merge filled a learner's disk

**Found by** a review, and shown in the simulation.

**Cause.** A learner that lacks no flush learns of a merge from its install entry. It fetched the output without the check of space that a checkpoint has.

**Fix.** It waits for the space. Meanwhile it accepts no entry, since it could release none, and reports none as prepared. A primary awaits no learner that has not seen the last
merge, or its commits would stall once that learner stops.

**Test.** `TestLearnerDoesNotFillItsDiskForAMissedMerge`. **Cost.** Such a copy stays out, with an alarm, as in row 200.
