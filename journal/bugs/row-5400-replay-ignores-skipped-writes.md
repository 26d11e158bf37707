# Row 5400: a replay undid a later write that its condition had skipped

**Found by** a review of [row 3307](row-3307-expiry-supersedes-a-lost-write.md).

**Symptom.** `ZREM z m` was lost, so a later `ZADD z GT 5 m` found the old score 9, and answered 0 as it does after an update. The replay removed `m`, reported `applied` and exited with 0.
So it did after `ZADD` with `LT`, `NX` or `XX`, `HSETNX`, `SETNX`, `MSETNX`, `SET ... IFEQ` and `EXPIRE ... GT`, which a lost expiry then undercut.

**Cause.** A skipped write left no record, so its key counted as unchanged.

**Fix.** After an approval, such a write stores its key or element again, with the flag of an increment in its inheritance. The lost write is then `undecidable`, and a purge keeps it.
A record that already says so is not written again, so a client that polls a lock writes once.

| Option | Verdict |
| --- | --- |
| A separate record for each skipped write | Not built. It aborts no `WATCH`, but never expires, and a plain replay would have to read it |
| Also store a write that finds no key, such as `EXPIRE` or `LPOP` | Not built. Its reply says that the key is absent, like that of a read, and the lost write would be withheld for no acknowledged one. `ZADD XX` is stored, since its reply is that of an update |

**Tests.** `TestOnlyAnAssignmentSupersedesALostWrite`, `TestSkippedWriteIsStoredOnceForEachApproval`, and two cases of `TestLostTransactionsAreReplayedOnceOrListed` on real processes.
The reference of `TestReplayWithoutAReviewLeavesTheStateOfAHistoryWithoutALoss` had omitted each later write without an effect. It now runs them, and finds this row on the earlier code.
It also refuted two first attempts, which had flagged only the value or only the expiry, and so forgot the skipped write once the key expired.

The first integrated form also withheld a lost `SET` after a skipped `SET ... NX`, which both histories skip. The scenario `replay_from_log` of `TestPromises` found that. Such a string now has its own flag, which withholds only a removal.

An independent test of the fix then found that a write was not stored if a replay had written the state that skipped it, so the next lost write undid it: 253 to 643 of 5,000 under load.
Each replay now counts like a new approval for that (`TestSkippedWriteBetweenTwoReplaysIsKept`).

**Cost.** In a partition that has had a loss or a restore, the first skipped write of a key is a write: it aborts a `WATCH`, appears in the feed, and needs disk space. More lost writes need a review.

**Limit.** A removal that names no element, such as `LTRIM` or `ZREMRANGEBYSCORE`, precedes the lost additions, whether or not it had an effect.
A skipped write that a second approval loses too is [row 5418](row-5418-skipped-expiry-of-a-second-loss.md).
