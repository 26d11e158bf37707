# `Close` returned before the callbacks of applied writes

**Found by** an independent test of the clients.

**Symptom.** With 2,000 submitted writes and no fault, `Close` returned first in about 15 of 100 rounds. An application that then exited never got those receipts.

**Cause.** `Close` waited until no call was pending, but a call ends under the router's mutex and its callback runs afterwards, in the goroutine of a connection or a timer.

**Fix.** The router counts the callbacks that are due, of successes and failures alike, and `Close` waits for them. It gives up when none has returned for 5 s, so a callback that calls `Close` causes no deadlock.

**Tests.** `TestCloseWaitsForRunningCallbacks`, with a mutant, and `TestBlockedCallbackDoesNotHangClose`. On real processes, 0 of 100 rounds now show it.

**Cost.** Two atomic additions for each request, not measured.
