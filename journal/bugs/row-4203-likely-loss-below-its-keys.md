# Row 4203: a report that listed keys estimated no lost write

**Found by** an independent test of the operator's tools, which saw it once: "likely lost 0" beside 21 keys at risk. A unit test then reproduced that state.

**Cause.** Remote marks add their keys even if they prove no bound. The estimate then stayed at the survivors' last decree.

**Fix.** The estimate is at least the decree of each listed key.

**Test.** `TestLikelyLossIncludesTheWritesThatMarksShow`.

**Cost.** None.
