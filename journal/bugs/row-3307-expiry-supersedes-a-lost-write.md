# Row 3307: a later expiry or increment superseded a lost assignment

**Found by** an independent test of the replay, on real processes.

**Symptom.** `SET k new` was lost, and the application renewed the expiry of `k`. The replay reported `changed_since` and exited with 0, `k` kept its old value, and a purge deleted the write. An increment or an `APPEND` did the same.

**Cause.** Those commands store the value again under a new decree, and the replay saw only that decree. A review of every write command found the same in `SETRANGE`, the increments of fields and scores, `ZADD` with `GT` or `LT`,
a `...STORE` into one of its sources and the rotation of a list of one item. It also held for expiries: any later write, even an `RPUSH`, made a lost `PERSIST` `changed_since`, and the key then expired.
After two approvals, a lost `EXPIRE` of the old value superseded the `SET` that the first had lost.

**Invariant.** Only an assignment supersedes a lost one, and a value and an expiry are assigned separately.

**Fix.** From a partition's first approval on, a record stores the decrees of the assignments that its write has kept (`model.Inheritance`). A string with only a new expiry counts as unchanged, and keeps that expiry, so sliding
expiries need no review. A lost expiry that nothing has replaced is applied unless it has passed. Every other such case is `undecidable`, with its reason. The approval of a contradiction now changes the loss mark too.

| Option | Verdict |
| --- | --- |
| The decrees in the record | Chosen. They need no read, and go with the record |
| A marker record beside the key | Not built. A blind `SET` cannot remove it, so each increment would write two records, and the markers of deleted counters would stay |
| The decrees in every partition, also without an approval | Not built. Every plain `EXPIRE` would become a transaction entry. It would decide the writes that precede the approval of a contradiction, whose strings and numbers are `undecidable` instead |

**Gaps of the first fix.** An independent test of it found two, each after two approvals. The second loss's writes restated an expiry that they had only kept, which undid the first loss's `PERSIST`; such an expiry is now omitted, or
the write withheld. And a lost delete counted as superseded if the counter had started from an absent key, although that start may precede the delete; the exception is removed.

**Limits.** A write before cluster version 5 counts as an assignment. A write between a contradiction's loss and its approval supersedes a lost expiry that would have removed the key earlier.

**Tests.** `TestOnlyAnAssignmentSupersedesALostWrite`, and `TestReplayWithoutAReviewLeavesTheStateOfAHistoryWithoutALoss`, which passed 40,000 random cases. The mutants are in `replay_inheritance.yaml`.

**Cost.** A new format of operations and table records in cluster version 5. After an approval, such a record takes 2 to 20 more bytes, and a plain `EXPIRE` copies its value once more. More lost writes of counters need a review.

A test of that change showed that a string then came back without any expiry, if the first loss's expiry had passed before the replay. Such a write of the second loss is now `undecidable`
(`TestExpiryThatASecondLossHasKeptReplacesNoneOfTheFirst`).
