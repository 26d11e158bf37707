# A gradual correction moves the cluster time (row 3405)

**Found by** an independent test of the fixes of rows 2133 and 2136.

**Symptom.** The clocks jumped back by 30 s, and returned in steps of 0.5 s. Keys expired 26 s early, and the alarm stayed.

**Cause.** During a jump, the leader followed small steps of the wall clocks as drift.

**Fix.** During a jump, the cluster time runs on the monotonic clock alone.

**Test.** `TestGradualCorrectionEndsAJumpAndDeletesNothing`.

**Cost.** After a long jump, a drift of over 3 s remains as a jump, which needs `clock confirm`.

**Withdrawn.** This was a bug of the attempt on [row 2133](row-2133-clock-jump-expires-keys.md). Its code and tests were reverted with that attempt.
