# Row 5416: a further write hides that a kept expiry has removed later writes (open)

**Found by** an independent test of the fix of [row 5401](row-5401-lost-delete-of-an-expiring-key.md).

**Symptom.** The `DEL` of a hash with an expiry is lost, a later `HSET` keeps that expiry, and it passes. After one more write of the key, the replay settles the `DEL`, and nothing lists the removed field.
No replay could restore that field.

**Cause.** The further write replaces the expired record, which was the only evidence.

**Not built.** Each later record would have to say that an inherited expiry has removed a write from after the approval. The existing inheritance cannot: it is the same for a key that expired without such a write,
so every lost delete of an expiring key would need a review.

**Test.** `TestLostDeleteIsListedAfterAFurtherWriteOfItsExpiredKey`, as an expected failure.
