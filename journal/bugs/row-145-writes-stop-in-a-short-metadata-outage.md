# Writes stop in a short metadata outage (row 145)

**Found by** CI: `TestInstalledBinary/Grow_to_five_metadata_members` counted 26 `UNAVAILABLE` after an election of over 1.5 s.

**Cause.** The least lead of the decree limit had gone from 1,024 to 64. Beyond that the lead was the primary's own past use, so traffic
or a primary that was two seconds old had a lead for one or two seconds. The procedure moves every primary and then restarts the members.

114 plain repeats passed, since the outage lasted at most 1.1 s where it was timed. A pause before the members' start shows it. Errors at 500 operations/s, one run each:

| Pause | 877d2b1 | Before | After |
| --- | --- | --- | --- |
| 3 s | 0 | 499 | 0 |
| 6 s | 0 | 1,566 | 0 |
| 9 s | 0 | 2,507 | 0 |

Why that one election was slow is not known; CI kept no logs. With three of five members, it needs every vote and every disk.

**Fix.** The primary measures its rate over at least 16 decrees and 250 ms, and projects it onto two isolation timeouts, up to 1,024 decrees.
A return to a fixed 1,024 lost, because it pads the report of every quiet partition again (row 114). Inheriting the predecessor's lead lost too:
a load that is five seconds old still has only five seconds. An unlimited projection would let a burst pad a report by millions of decrees.

**Tests.** `TestRecentTrafficContinuesWithoutMetadataCommits` fails without the fix. `TestBurstIsNotProjected` keeps the former bound for a burst.

Four checks asserted the rule that caused the bug, and now assert the new one: `TestDecreeLimitFollowsRisingAndFallingUse`, the excess in
`TestLossReportsCoverEveryLostWrite`, the drills' `checkExcess`, and
`TestRecoveredPartitionResumesItsTrafficWithoutAHigherLimit`, whose traffic after the power cut is now a burst, as before it.
A first version had steady traffic on both sides, and depended on the seed: two measurements of one rate differ. A non-author found two of the
checks looser than the rule, so the first three all derive their bound from the clients' peak rate.

**Cost.** In the first minute of steady traffic, a loss report's proven bound is up to 1,024 decrees beyond the last write, as in 877d2b1.

## A second cause

`TestInstalledBinary/rolling_upgrade` then failed once with one `UNAVAILABLE`, at a load of over 80 on 32 cores. The load keeps no error texts. By reading, a client that had
seen no leader for 1.5 s ended every request at its first refusal, even a transient one, where 877d2b1 retried until the request's timeout.
Requests now wait for their timeouts until the leader has been missing for 5 s. `TestRequestOutlastsASlowElection` fails without that.
In a real loss of the quorum, the first refusals come up to 3.5 s later.

An independent test of that change found that writes beyond the decree limit then ended `UNKNOWN`, because the primary still held their last attempt at
the timeout. Without a leader, a refused write now gets no further attempt in its last 2 s, unless new routes arrive
(`TestRefusedWriteWithoutALeaderGetsNoLateAttempt`). Ending it at once was tried first, and a further independent test showed that to fail writes in an election of 3 s.
