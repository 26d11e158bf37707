# Row 6307: a replayed delete removed a key that an import had skipped (partly open)

**Found by** an independent test of the operator's tools.

**Symptom.** A `DEL` was lost, and an import before the replay skipped the key as `existing`. The replay then deleted it, and exited with 0.

**Cause.** A skipped import left no record, unlike a skipped `SET ... NX` ([row 5400](row-5400-replay-ignores-skipped-writes.md)).

**Fix.** With `--after-loss recreate-deleted`, a batch stores each key that it skips again, so the lost removal is `undecidable`. So is now the lost removal of a last element after any write that was skipped because its key exists.
`keep-deleted` is unchanged: after the replay it would have omitted the key too, so both orders leave it absent.

**Tests.** `TestReplayUndoesNoImportThatALostRemovalHasSkipped`. The finder's script passes with `recreate-deleted`.

An independent test of the fix found two more cases: a pop that emptied the key dropped the record of the skipped write, and a second loss of the batch dropped the skipped command.
Both are `undecidable` now (`TestSkippedImportOutlastsAnEmptiedKey`, `TestImportOfASecondLossThatWasSkippedBecauseOfTheFirst`), the second only if one replay has the items of both losses.

**Cost.** Such an import writes every key of its input, once for each approval. That aborts a `WATCH`, appears in the feed, and makes more lost writes need a review.

**Large values.** The record of a string has its value, and the values that one batch skips can exceed an entry. The first form refused the batch for good, and the second stored none of them, so the symptom remained.
Both assumed that the bounds of a batch are fixed. They are not, since each command has its own sequence. The primary now refuses such a batch, and the import halves it (`TestImportStoresEverySkippedValueAgain`).

**Open.** A replay that has only the items of the first loss cannot know of the import that the second has taken (`TestImportOfASecondLossThatIsReplayedSeparately`).
