# A jump ahead of the clocks fails scans (row 4108)

**Found by** an independent test of the fix of row 2133, which caused it.

**Symptom.** During a jump ahead, `SCAN` answered `TRYAGAIN`, and a write of a key in dispute could end `UNKNOWN`.

**Cause.** A scan awaited the expiry of each key that was due by the wall clocks. A write waited for a key that the trusted time would pass within a second, also in its last attempt.

**Fix.** An assignment tells how much of its time is in dispute. A scan lists the keys that are due only by that part, since no request has found them absent. Other requests for them are refused without a wait.

**Tests.** `TestScanDuringAJumpAhead`, `TestWriteOfAKeyThatIsNearlyDueDuringAJumpIsRefusedAtOnce`. On real processes the scan lists the 20 keys in dispute, and none of 20 that are due by both times.

**Cost.** If the jump was a correction, a scan lists expired keys until the confirmation.
