# Row 4108: a jump ahead of the clocks fails scans (open)

Found by an independent test of the fix of row 2133, which caused it.

**Cause**, by reading. A scan awaits the expiry of each due key that it passes, whether or not the key matches. A write may wait for a key that is nearly due also in its last attempt, and then ends `UNKNOWN`. No fix was tried.

**Test.** `TestScanDuringAJumpAhead`, as an expected failure.
