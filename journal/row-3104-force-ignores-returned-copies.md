# Row 3104: after an approval, `--force` ignores the copies of a missed leader (open)

**Found by** an independent test of the rebuilds; 3dd9de4 has it too. The forced rebuild had missed an election, and one partition was approved. A repetition with `--force` gave the others none of the
returned copies, and their approvals dropped 456 of 545 writes. Those are in the reports and in quarantine.

**Cause.** The first approval has reported the missed leader's ballots as outside the lineage, so the lineage cannot take them any more, and that leader's records are foreign.

**No fix was tried.** The unapproved partitions could adopt such a record, as a forced rebuild does for lack of another. Their ballots would then need a new base. The refusal and the reference no
longer promise those copies.

**Test.** `TestRepeatedForcedRebuildUsesTheCopiesOfAMissedLeaderAfterAnApproval` marks it.
