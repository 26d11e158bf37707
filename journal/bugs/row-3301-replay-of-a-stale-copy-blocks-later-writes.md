# Row 3301: the replay of a stale copy blocked the later lost writes

**Found by** reading the replay against [its invariant](../replay-invariant.md), and then shown on real processes.

**Symptom.** A stale copy returned first, and its delete of a key was replayed. Then the last write set returned with a later `SET` of that key. The replay called it `changed_since`, so a purge would delete it.
After an older `SET`, the later one was `undecidable`, and only while the older item existed.

**Cause.** A replayed plain write looked like a client's.

**Fix.** While no item is from the last write set before the loss, a plain write is sent as a transaction, which records the lost decree. For a changed key the replay asks the primary, which applies
the write if only such replays of earlier writes have changed the key.

**Rejected.** Recording every replayed write: three permanent records for each key, although a member of the write set has every acknowledged write. Treating an absent key as doubtful if the quarantine has an older
delete: the ordinary replay would then need reviews.

**Test.** `TestReplayOfAStaleCopyBlocksNoLaterLostWrite`.

**Cost.** Three small records for each key that is replayed from stale copies alone. It needs cluster version 5, and a client credential without limits.
