# The invariant of the cluster time (rows 2133, 4105, 4106, 4107)

**Found by** independent tests of the [first fix](row-2133-clock-jump-expires-keys.md). Each patch of it had bred another bug, so the mechanism was replaced.

**Symptoms.** A wrong jump ahead deleted keys if it began within 5 minutes of a restart and lasted 5 minutes, or if it was below a minute. Rows 4105 to 4107 have the others.
Three more were found on the way: a jump back was forgotten by a restart, a start with three different clocks took their median, and members that had kept running were no witnesses.

**Cause.** The leader inferred which of two times was right from the size, the duration or the moment of a jump, or from which witness was closest to the wall clocks.

## The invariant

An *origin* is a reading of the wall clocks that the cluster accepts: an operator's confirmation, or the first reading after an outage that no process has outlasted.
The *trusted time* is that reading, continued without the later jumps of the wall clocks.

1. While the trusted time or the wall clocks are right, no key expires early. Only the earlier of the two is committed, and a relative expiry counts from the later one.
2. If both are behind a time that was stored before the origin, neither is an upper bound, and relative expiries are refused.
3. A key that is due only by the wall clocks is refused, and `clock_jumped` lasts while the two differ.
4. The trusted time changes only by drift (2%), to that of a witness of a higher rank, or by a new origin.

The rank follows from that. A later confirmation wins, so a node that has missed one doesn't count. Otherwise the older origin wins, since it has measured more of the time with monotonic clocks.
An origin at which the clocks disagreed is tentative: it ranks last, and ends when they agree on one of the two times that they showed then.
Nodes get the trusted time with their leases. A follower reads it from the leader each second.
The metadata stores the trusted time and the jump with any entry, each second during a dispute, and at least once a minute.

The 5 minutes, the closing of gaps, the age limit of witnesses and the half of a stored jump are gone. The 15 h remain only as the most by which an accepted write may expire late.

## What no mechanism can do

Processes read only wall clocks, monotonic clocks that restart with them, and disks. Two executions in which those readings are equal get the same answers.

| Execution A | Execution B, with the same readings | Consequence |
| --- | --- | --- |
| An outage of d + e, right clocks | An outage of d, and the clocks start ahead by e | A must expire the keys of the outage without an operator, so B expires them early (**the rest of row 2133**) |
| An outage of d, right clocks | An outage of d + e, and the clocks start slow by e | A must accept relative expiries, so B's pass early by e once the clocks are corrected and confirmed. If d would be negative, the stored time shows B |
| The only running process is dead | It is cut off | A must not wait for it, so B is such a start until the leader hears it. Times that were committed before then stay |
| The clocks start right, then jump by e | They start wrong by -e, then are corrected | A must delete nothing, so B needs a confirmation (**the rest of row 4107**) |
| Clocks start slow by e, are corrected, and start slow again | They start right, jump ahead by e, and are corrected while the cluster is stopped | A must refuse relative expiries (row 4106), so B needs a confirmation |
| The monotonic clocks drift by 2% | The wall clocks do, or take steps of up to 3 s at that rate | A must need no operator, so B shortens a time to live by 2% and those steps |

A wrong origin stays the trusted time until a confirmation. Clocks that return to it therefore end the dispute, as in the fourth row's A.

| Option that lost | Why |
| --- | --- |
| After a start behind the stored time, accept the first later reading that isn't | A wrong jump of a year would then delete keys, which it didn't before |
| Close a gap of up to a minute at 2% | It is the loss of row 2133: a step is observable, so it is no drift |
| Ask the kernel whether NTP has synchronized the clock | A wrong time source synchronizes it too. The systemd units start after `time-sync.target` instead |
| Store the trusted time at once after a bootstrap | One more entry changed the schedule of every simulation, for at most a minute of a cluster without writes |

**Tests.** `TestRandomClockFaultsExpireNoKeyEarlyAndNeedNoNeedlessOperator` draws errors of any subset of the clocks, elections, cuts, restarts of all or of all but one process, and confirmations.
Its oracle is the true time. On the earlier code 28 of 60 histories failed: by row 4105, by keys that were written after one or two slow starts, and by a condition that needed no operator.
On this code 360 of 360 passed. `clock_jump_limits_test.go` has a script for each rule. The random schedules now correct the clocks at the end, and confirm them only if no running node has had the true time as its trusted one.

**Also checked.** An idempotency record expires by the committed time, so no jump removes one early. One that is written while relative expiries are refused never expires, which costs only its space.

**Cost.** A step of most clocks by over 3 s needs their return or `clock confirm`, also soon after a restart. After a start behind the stored time, relative expiries are refused.
An idle cluster stores one metadata entry a minute. A leader without a witness waits up to 0.5 s for nodes and members that it hasn't heard. One more field in the metadata needs version 5.
