# Correcting a slightly slow clock expired keys early

**Found by** an independent test, by reading, and then shown on real processes. With two racks up and one clock 1.9 s slow, a key with `PX 5000` was absent
after 3.13 to 3.15 s in three of three runs, once that clock was corrected or the third rack returned. Without either, it lasted 5.02 s.

**Cause.** Two votes agree within 2 s, and the cluster time starts at the earlier one. Relative expiries counted from there, and the time then stepped forward.

**Fix.** A renewal carries the distance to the upper median, at most 2 s, and a primary adds it to the start of a time to live. The same case then gave 5.05 to 5.22 s.
Starting the cluster time at the later vote would let one fast clock pass absolute expiries early.

**Cost.** While the two middle votes differ, relative expiries pass up to 2 s later: 6.94 and 6.97 s in that case, with a slow and a fast clock.
The field belongs to cluster version 3.

**Test.** `TestEndOfASlightlySlowVoteShortensNoTTL`.
