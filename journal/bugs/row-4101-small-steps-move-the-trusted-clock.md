# Small steps of the clocks move the trusted clock without a limit (row 4101)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md). The earlier code lost the same keys.

**Symptom.** All clocks gained 120 s in steps of 2.5 s while short-lived keys expired. No condition appeared, and 100 of 100 keys expired over 80 s early.

**Cause.** A step below 3 s is followed, and was committed. The trusted clock then moved up to the committed time, which admitted the next step.

**Fix.** It moves up only to a committed time that is further ahead than a followed step explains.

**Test.** `TestSmallStepsBetweenCommitsAddUpToAJump`.

**Cost.** If clocks return to a committed time that is 3 to 6 s ahead, `clock_jumped` lasts up to 150 s.
