# A drain that had failed took effect (row 3607)

**Found by** an independent test of the fix of row 2307.

**Symptom.** `drain --wait` ended with "not safe to stop", and the node was draining a second later.

**Cause.** The command abandoned its last request at the deadline. The link check of that request then succeeded.

**Fix.** The command awaits that answer, and reports it.

**Tests.** `TestDrainAwaitsTheRequestThatOutlastsItsDeadline`.

**Cost.** `drain` can outlast `--wait` by one request, and by 10 s if no leader answers.
