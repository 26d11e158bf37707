# Row 2309: a summarized approval counted as a missing report

**Found by** independent checks of clients' records and of backups, on real processes.

**Symptom.** After an approval of 400 blocks and any second one, `diagnose --keys` called every later receipt at risk, each replay failed, and a purge kept every item.
Separately, under a leader of 56ceeca it called all 200 writes of a restored cluster lost.

**Cause.** The history replaces the blocks of a large earlier approval with one that covers their keys. `findMissingReports` took the others for blocks of a report that is gone.
And the command read a restored cluster's ballots only from `own_ballots`, which that leader does not send.

**Fix.** A block counts as covered by the summaries if they have dropped enough blocks, and its table is newer than every rebuild, restore and dropped approval. No report of such a table can be missing.
Without `own_ballots`, the command uses the bounds and skipped terms that the leader sends.

**Rejected.** The count alone, which an ended approval defeats ([row 326](row-326-ended-approval-hides-a-missing-report.md)). Keeping each block's number in the summary: the history would have no bound, and stored summaries lack them.

**Test.** `TestSummarizedApprovalIsNoMissingReport`, `TestLeaderWithoutOwnBallotsBoundsTheWritesOfARestoredCluster`. On real processes no receipt is at risk in either case.

**Cost.** A summarized block of a table from before a forced rebuild or a restore still counts as a missing report, because nothing tells it from one.
