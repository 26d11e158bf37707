# `Close` withheld results

**Found by** an independent test of the Go client.

**Symptom.** A read and an unsent write returned 1.8 s after `Close`, beyond their deadline.

**Cause.** `Close` ran the failure callbacks itself, but only after it had waited for every sent write.

**Fix.** It runs them as the calls end.

**Test.** `TestCloseEndsOtherCallsBeforeASentWrite`.

**Cost.** None measured.
