# Row 3104: after an approval, a repeated rebuild ignores the copies of a missed leader

**Found by** an independent test of the rebuilds; 3dd9de4 has it too. The forced rebuild had missed an election, and one partition was approved. A repetition with `--force` gave the others none of the
returned copies, and their approvals dropped 456 of 545 writes. Those were in the reports and in quarantine.

**Cause.** The missed leader's ballots could be above those of the forced rebuild. Only the lineage, which lacked that leader, then kept its writes out of the approved partition. So the lineage could
not take the leader any more, and its records stayed foreign for every partition.

**Fix.** A forced rebuild starts above the ballots of any 1,024 unheard leaderships. Each record already omits the ballots between its own and that base, so the approved partition excludes the missed
writes by itself. A repetition inserts the missed leaderships if every approved record omits all their ballots. It then proves the other partitions, which need no approval. No format changes.

**Rejected.** Adopting the foreign record: a record names one adopted revision, so a copy with an older record of the missed leader would still go to quarantine, and each partition would need an approval.

**Tests.** `TestRepeatedRebuildProvesTheCopiesOfAMissedLeaderAfterAnApproval`, `TestApprovedPartitionKeepsOmittingAnInsertedLeadership` and `TestBallotBaseLimitBoundsEverySequenceOfLeaderships`.
On real processes, the case above now loses 0 of 547 writes. The scripts that need another branch with higher ballots now skip 2^49 of them, because 2^39 no longer exceed a forced rebuild's.

**Cost.** A forced rebuild uses the ballots of about 2,000 elections, of over two million.

**Limit.** The repetition is still refused after an approval if the forced rebuild has missed a restore, which may have changed the key hash, or leaders with higher ballots. That takes over 1,024 elections,
or a forced rebuild by 3dd9de4.
