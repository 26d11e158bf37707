# A gradual correction keeps `clock_jumped` (row 5002)

**Found by** an independent test of the [new mechanism](row-2133-clock-invariant.md), which had caused it.

**Symptom.** All clocks jumped ahead by 20 s, and returned in small steps over 4 minutes. The condition stayed.

**Cause.** The trusted time followed the return as drift, at 2%, and so ended over 3 s behind.

**Fix.** During a jump, a movement of the wall clocks counts as drift only if following it at 2% reaches them.

**Test.** `TestGradualCorrectionEndsAJump`.

**Limit.** A slew by the kernel moves the monotonic clock too, so no process can see it, and it needs `clock confirm`. The same test found that the reference promised an end of a
start behind the stored time by waiting. It never ends so, since slow clocks stay slow, and the reference now says that.
