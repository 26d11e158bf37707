# Row 5418: a replay dropped an expiry that was skipped because of an earlier loss

**Found by** a comparison of replays with Valkey, with two approvals.

**Symptom.** The first approval lost `EXPIREAT k t`. `EXPIREAT k t+100 GT` then found no expiry and was skipped, and the second approval lost that. The replay reported both as `applied`, left `t`, and a purge deleted the items.

**Cause.** A replay states an expiry by its result, and drops a result that has only kept the expiry from before the first loss. The skipped command then had neither a command nor a result.

**Fix.** A transaction with an expiry command whose key has only kept such an expiry is `undecidable`. A skipped `ZADD` was already listed.

**Test.** `TestWriteOfASecondLossThatWasSkippedBecauseOfTheFirst`, from logs and checkpoints, with and without a purge between the replays. On real processes, the earlier code exits with 0, and the fixed one lists the write and keeps the items.

**Cost.** Such a write needs a review.
