# The leader's wrong wall clock dated an approval (row 470, and row 473, closed later)

**Found by** an independent test of upgrades and rebuilds. The fix of [row 244](row-244-approval-covers-later-writes.md) introduced the comparison.

**Symptom.** Only the metadata leader's clock was wrong, by a minute.

| Clock | Result on real processes |
| --- | --- |
| Slow | A later `meta rebuild` over intact disks took the approved loss for a later write, and needed a second approval |
| Fast | The approval covered a later write of another branch, as in row 244: its key read the older value, and the partition was healthy |

In the simulation, a slow clock also ended a loss report's time window before the lost write.

**Cause.** A node dates entries by the median clock if its own is wrong. The leader dated seals, events and time windows by its own.

**Fix.** The leader uses the median if its clock differs by over 2 s. Until the clocks agree, it uses the median of the readings if most of them outvote it.
A reading can be late, so a fast clock is then corrected only beyond a minute.

**What failed.** The first version corrected `Seal.Time` without a bound. A fast leader's seal of cluster version 2 was then later than its next approval, and
a rebuild needed a second one. `Time` now stays after that of the previous seal if the leader's own clock does. `ApprovalTime` has no such bound.

An independent test then showed a regression: two nodes that returned from a power cut with slow clocks moved the end of every time window before the lost writes.
That end is an upper bound, so it is now the later of the leader's time and the median (`TestTimeWindowIgnoresTheSurvivorsSlowClocks`).

**Tests.** `approval_time_test.go`. Both cases above pass on real processes: the first serves, and the second stops the partition.

**Cost.** None in formats.

**Open (row 473).** Nodes report no clocks in cluster version 2, so the leader has no median, and its slow clock still costs a second approval. Their heartbeats cannot
use the field before `upgrade finalize`. Ignoring the times of such approvals would reopen row 244 for them. The variant `version 2` of
`TestRebuildKeepsTheApprovalOfALeaderWithASlowClock` is an expected failure. An uncorrected fast clock is [row 422](row-422-slow-clock-hides-writes-after-an-approval.md).
