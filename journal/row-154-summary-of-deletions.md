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
That needs a new stored format and a new message, and the summary would remain for `meta rebuild`, which takes records from the nodes. It was not attempted.

**Cost.** Each change of such a record carries up to 1 MiB more. It was not timed.
