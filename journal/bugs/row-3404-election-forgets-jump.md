# An election forgets a jump of some racks (row 3404)

**Found by** an independent test of the fixes of rows 2133 and 2136.

**Symptom.** Two of three racks had jumped by a day, with half of the nodes. After an election, 300 of 300 keys expired.

**Cause.** A new leader counted only the nodes whose clocks had jumped, and needed most. A node with a correct clock, which confirms the former time, counted against it.

**Fix.** Each node reports whether it continues a former time. The new leader takes the median of all that do.

**Test.** `TestNewLeaderInheritsAJumpOfSomeRacks`.

**Cost.** One field of cluster version 5.

**Withdrawn.** This was a bug of the attempt on [row 2133](row-2133-clock-jump-expires-keys.md). Its code and tests were reverted with that attempt.
