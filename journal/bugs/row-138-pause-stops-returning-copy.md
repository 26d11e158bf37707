# A pause stops a returning copy (row 138)

**Found by** an independent test of the rebuild. After `rebuild pause`, a copy that had missed 80 MB fetched nothing in 40 s.

**Cause.** Above 64 MiB a returning copy had the urgency of a new one, so that it waits for the budget. A pause set that budget to 0.

**Fix.** Such a copy has its own urgency, `LongCatchUp`. A pause leaves the budget, and stops the requests for new copies at their target.
During a pause the floor is 0, because the stopped copies would raise it without bound. Exempting the copy from the budget was rejected: it may lack 10 GB.

**Tests.** `TestPauseSparesAReturningCopyThatIsFarBehind` fails without the fix, and checks the rate. The first case now copies its 80 MB.

**Cost.** A pause no longer stops all paced traffic. A source that runs the previous release still serves none during a pause.

**The converse,** found by a review: a new copy that restarted after its first complete fetch counted as returning, and ignored a pause. Its stored state now says that it is new,
until it joins the write set (`TestPauseStopsANewCopyAfterItsRestart`). That costs one field, from cluster version 3 on.
