# A start on an image erased what was known of the real log

**Found by** an independent test of the log. Two images that had been found short were restored again, became witnesses, and 100 of 200
writes read nil. Putting the real disk back instead gave no proof.

**Cause.** The mark had one slot for each log, which an image shares. The only other record of the end was in the identity, which a restore
replaces.

**Fix.** Marks are kept by run until the reboot, and a run stores only its own, before its identity. Since a reboot erases them, a
registration also reports the known end, and a shorter log does not resume that generation (cluster version 3). If the node reboots before
any such registration and is restored again, nothing remains of the end: that is [the case of earlier logs](row-092-earlier-logs.md).

**Tests.** `TestShortImageIsNoWitnessAfterASecondRestore`, `TestStartOnAnImageKeepsTheMarkOfTheDisk` and
`TestMarkOfEveryRunOutlastsLaterRuns`. The Spin bound `restores` has a counterexample without either guard.

**Cost.** 24 bytes of shared memory for each start. The Spin bound `identity` grew from 3.0 to 5.2 million states.
