# Row 6103: `SCAN` and `DBSIZE` timed out before a failover under a long lease

**Found by** `TestScanSeesEarlierWritesAndCrossesEmptyPartitions`, whose process was stopped at random while its fixture had a lease of an hour.

**Symptom.** A RESP request waits for 4 s or three leases, whichever is longer. Each page of `SCAN` and `DBSIZE` waited for only 4 s. The command then failed with
`TRYAGAIN`, or `SCAN` returned a shorter page. No answer was wrong.

**Cause.** These requests had no timeout of their own, and the router's default does not follow the lease.

**Fix.** `ScanOptions.Timeout` carries the server's request timeout. Also, `WaitForRoutes` no longer fails if a stall has used up its timeout although the routes are there.

**Test.** `TestScanOutlastsAFailoverUnderALongLease`. On real processes with a lease of 5 s and one paused node, `SCAN 0 COUNT 1000` of an empty cluster stopped at that node's
partition before, and reaches the end now.

**Cost.** None with the default lease.
