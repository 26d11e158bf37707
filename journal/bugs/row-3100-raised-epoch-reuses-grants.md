# Row 3100: a raised epoch reuses the identifiers of marks

**Found by** random schedules in which interrupted rebuilds fence one node, written for the [fix of row 2402](row-2402-false-halts.md). No release has the bug. In 4 of 400 seeds an honest disk got the
alarm of a missed mark.

**Cause.** Raising the epoch restarts the leader's components with the same stamp, and identifiers were the stamp plus a counter of those components. Two runs then had one grant, so the mark
of one judged the log of the other. That could also have given a wrong proof.

**Fix.** The counter belongs to the process.

**Test.** `TestRaisedEpochReusesNoGrant`. The same schedules showed that a fenced node could keep a new cluster from settling, and so from raising its epoch. The raise now waits only for the time in
which a node can reveal a rollback.

**Cost.** None.
