# A summary of deletions cost a stale copy most of its keys

**Found by** an independent test of table damage.

**Symptom.** Two approvals deleted 232 keys of 1,000 bytes. A copy that had missed them was then approved, and 1,768 further keys
answered `DAMAGED`. Their values were in quarantine.

**Cause.** Above 16 KiB, all earlier deletions of a record became one range without a checkpoint, which a stale copy must treat as lost.

**Fix.** A record keeps 1 MiB of deletions exactly, which is what one log record has room for beside 65,536 approved blocks. Beyond that
only the oldest are summarized. The first case loses no further key.

**Test.** `TestMissedDeletionsAffectOnlyApprovedKeys`.

**What remains.** A copy that has missed more than that, about 128 blocks with keys of 4 KiB, still reads a summary
(`TestCopyBehindASummaryOfDeletionsAnswersNothingWrong`). A bounded record cannot list an unbounded number of ranges, and refusing further approvals would
leave keys `DAMAGED` for good. Such a copy answers nothing wrong, the range gets its own report, and the values go to quarantine.

No encoding within the record can end that. Once the other disks are lost, only the record tells the stale copy which keys have read as absent, and the number of such sets
grows without a bound. Shortened keys, or block numbers without keys, would only raise the limit. Serving the range would bring deleted keys back, and deleting it would lose
keys that no report has listed. **A fix is left to try:** store each deletion and its key sets outside the record, in the metadata service, and let a stale copy fetch them page by page.
That needs a new stored format and a new message, and the summary would remain for `meta rebuild`, which takes records from the nodes. It was [built later](../summary-of-deletions.md).

**A failed attempt.** A prototype kept the oldest deletions as block numbers without keys, instead of a summary, and let a copy that has the table find their ranges in its index. In the simulation, with
191 deleted blocks, the stale copy then served exactly the primary's 427 keys. But it **lost a key without a report** if the primary had that key in its block cache when the block failed. The primary's rewrite
copies such a key and narrows the gap, so the report and the deletion omit it, while the index still gives the whole range: the primary had 428 keys, and the copy 427. That is worse than `DAMAGED`, so the
prototype was dropped. A stored hash of each range could detect that case, but would not help a copy that lacks the table.

**Cost.** Each change of such a record carries up to 1 MiB more. It was not timed.

**On real processes.** A copy missed the deletion of a sparse block, had a bad sector of its own in that range, and was approved as the best. With 3dd9de4, 1,127 further keys were unreadable.
With [the later fix](../summary-of-deletions.md#the-copys-own-lost-block-and-the-size-of-one-flush-issue-154), only the 24 of its own sector are.
