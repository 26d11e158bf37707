# Clocks that jump back repeat an approval (row 511, closed later)

**Found by** the rollback schedules of the simulation, seeds 1919 and 2280.

**Symptom.** In seed 1919, all wall clocks jumped back by 299 days. An approval after `meta rebuild --gone` then gave up 170 decrees. When the gone node returned with them, the partition stopped for a
second approval of the same writes. Nothing more was lost.

**Cause.** The writes had a later wall time than the approval, so they seemed to follow it. Seed 3815 had the same stop after jumps of single clocks. It passes since
approvals are dated by the median clock, which does not help if all clocks jump.

**Not fixed, and not attempted.** This is the converse of [row 422](row-422-slow-clock-hides-writes-after-an-approval.md). If the approval has fenced no member of the write set, only the
wall time orders it and the writes. Omitting the report would hide writes that really follow an approval.

**Test.** `TestClocksThatJumpBackRepeatAnApproval`, an expected failure.
