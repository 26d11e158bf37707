# Row 4107: a correction of the clocks can keep `clock_jumped` (open)

Found by an independent test of the fix of row 2133, which caused it. No key is lost, and `salvor clock confirm` ends it.

**Causes**, by reading. Only the first leader after a restart opens the period in which a jump counts as a correction, and only if the members had the nodes' time. The first witness replaces an unwitnessed clock however old it is.
A stored jump has the time of its start, so its duration counts as a remaining jump after a restart.

No fix was tried. The fix of row 2133 stays, because that bug deleted keys.

**Test.** `TestCorrectionAfterARestartAndAnElection`, as an expected failure.
