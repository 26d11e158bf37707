# A replay deleted every live key that an unrelated checkpoint lacks

**Found by** an independent test of the replay, before its release. After a metadata rebuild and an approval that returned to an earlier history,
`quarantine replay` deleted 1,000 of 1,000 readable keys. No client had sent a delete.

**Cause.** Merges erase deletes, so the replay inferred one for each unchanged key that a quarantined checkpoint lacks. That holds only if the
checkpoint descends from the approval's best copy. This one descended from an empty restart, whose approval the rebuild had lost.

**Fix.** A replay applies only a stored delete, and merges [keep those](row-116-exports-omit-deletes.md) that an approval can lose. If a lost delete
may still have been erased, each key that it may have removed is `undecidable`. Checking the ancestry instead was rejected: the approvals that would
prove it are exactly what a rebuild loses.

**Test.** `TestCheckpointOfAnotherHistoryDeletesNoKey`. The first case now keeps all keys. **Cost:** an erased delete needs a review.
