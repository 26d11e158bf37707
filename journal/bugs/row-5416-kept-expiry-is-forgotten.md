# Row 5416: a further write hides that a kept expiry has removed later writes

**Found by** an independent test of the fix of [row 5401](row-5401-lost-delete-of-an-expiring-key.md).

**Symptom.** The `DEL` of a hash with an expiry is lost, a later `HSET` keeps that expiry, and it passes. After one more write of the key, the replay settles the `DEL`, and nothing lists the removed field.
No replay could restore that field.

**Cause.** The further write replaces the expired record, which was the only evidence.

**Fix.** A write that replaces an expired record sets a flag in its inheritance if that record had itself inherited an expiry from before the loss. Only a write after the approval has such a record.
The flag outlasts further writes, new expiries and an emptied collection, until the key is assigned or deleted. A lost removal of such a key is `undecidable`.

The existing inheritance of the new record could not tell: it is the same for a key that expired without a later write, so every lost delete of an expiring key would have needed a review.

**Test.** `TestLostDeleteIsListedAfterAFurtherWriteOfItsExpiredKey`. The finder's script passes on real processes.

**Cost.** Up to 9 bytes in such a record. After a change of the primary, an expiry from after the approval may set the flag too.
