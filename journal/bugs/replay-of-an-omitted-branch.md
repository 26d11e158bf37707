# A replay applies the writes of an omitted branch over later ones

**Found** on real processes. Restored members served a second branch, which overwrote 20 keys and deleted 20. A forced rebuild kept that branch.
`quarantine replay` then restored the first branch's older value of all 40 keys, in three cases.

| Case | Cause | Fix |
| --- | --- | --- |
| The kept branch had an ordinary approval before the rebuild, and the omitted one has the higher ballots | The replay asked only the oldest report that covers a write whether it is foreign. That report has no `own_ballots` | A write is foreign if any approved report shows it to be |
| The fork precedes cluster version 4 | Both branches derive the same ballots from their terms, and `own_ballots` listed them | `own_ballots` omits the version 3 ballots after such a fork |
| 56ceeca rebuilt without the other branch, whose return then caused a contradiction | The replay asked only the oldest report that covers a write whether decrees were used again | A write yields to every change since the start of any contradiction that covers it |

**Cost.** After a forced rebuild of a version 3 cluster, no earlier write is replayed, even if there was no fork. Nothing tells its branches apart.

**Rejected.** A check of version 3 ballots in the replay alone. The report would still call a receipt of the other branch safe if its decree is in the best copy's
uncommitted tail. Only a unit test has shown that.

**Tests.** `TestWriteOfAnotherBranchIsNotReplayedUnderAnEarlierApproval`, `TestVersion3BallotAfterAForkIdentifiesNoBranch`,
`TestContradictionYieldsToLaterWritesUnderAnEarlierApproval`.
