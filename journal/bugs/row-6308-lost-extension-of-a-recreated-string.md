# Row 6308: a lost extension of an expiry was settled although its string had expired

**Found by** a comparison of replays with Valkey on real processes, after the fix of [row 5416](row-5416-kept-expiry-is-forgotten.md).

**Symptom.** A transaction's `PERSIST` or `GETEX` of a string was lost, the old expiry passed, and an `APPEND` created the key again. The replay reported `changed_since`, and nothing listed the missing start of the value.

**Cause.** The new key had the lost write's expiry, or a later one. Only a collection has an incarnation that shows it to be another.

**Fix.** An increment or an append that replaces an expired or deleted record from before the loss sets the flag of row 5416. A lost expiry of such a string is `undecidable`, unless it has passed too.

**Test.** `TestLostExtensionOfAStringThatHasExpiredAndBeenExtendedAgain`. The comparison no longer has these cases.

**Cost.** Up to 9 bytes in such a record. A merge leaves no difference between an expired and a deleted record, so the lost expiry of a counter that both histories have created after a delete needs a review too.

**Limit.** A lost transaction that also adds to the string is applied to the new value, like any lost increment.
