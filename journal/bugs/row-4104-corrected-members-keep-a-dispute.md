# The correction of two members' clocks ends no dispute (row 4104)

**Found by** an independent test of the fix of [row 4100](row-4100-late-witness-is-ignored.md), which had caused it.

**Symptom.** The cluster restarted with two members a day ahead. After their correction, `clock_jumped` stayed, and `SET EX` answered `TRYAGAIN`. Nothing was lost.

**Cause.** The leader read the members' clocks only until its trusted clock had started.

**Fix.** While a jump rests on the members alone, the leader keeps reading them, and ends the jump when they agree with the racks.

**Test.** `TestCorrectionOfTheMembersEndsTheirDispute`.

**Cost.** None, since the trusted time [names its origin](row-2133-clock-invariant.md). Before that, an election made such a jump need `clock confirm`.
