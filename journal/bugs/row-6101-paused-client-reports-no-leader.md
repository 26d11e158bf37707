# Row 6101: a paused client reported that the metadata service has no leader

**Found by** the router's tests, while their process was stopped for 1 to 20 s at random. `TestMassRouteChangeCompletesEveryWaitingWrite` had timed out with
such stops before, [for unknown reasons](tests-under-stalls.md).

**Symptom.** After a pause of 5 s, a Go client ended pending calls with `ErrUnavailable` and "the metadata service has no leader", in a healthy cluster and long
before their timeouts. After a pause of 1.5 s, calls that timed out got that error in place of `ErrTryAgain`. No such call was applied.

**Cause.** The router measured the time since the leader's last reply. On resuming, `watchLeader` could run before the goroutine that reads the waiting replies, and every node with
a call in flight looked silent too.

**Fix.** `watchLeader` runs at least every 250 ms, and at most 500 ms between two of its runs count as silence. `getLeaderSilence` applies that limit even before
the first run after the pause, because a call's timer can come first.

**Test.** `TestPauseOfTheProcessIsNoSignOfAMissingLeader`. On real processes, a client with 32 readers and a timeout of a minute was stopped five times for 6 s:
8 errors before, none after.

**Cost.** An idle router wakes four times a second in place of about once. A process that is paused while the service really has no leader refuses calls later, by the
length of the pause.
