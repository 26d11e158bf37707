# An approved empty restart was reported as still dead

**Found by** an independent test of the tools. `recover --accept-loss` exited with 3, and the partition opened seconds later.

**Cause.** New copies waited for `replace_lone_after`, in case the absent ones returned, and that wait did not count as progress.

**Fix.** An empty restart does not wait, since an absent copy has nothing to supply.

**Test.** `TestEmptyRestartWaitsForNoAbsentCopy`.

**Cost.** None.
