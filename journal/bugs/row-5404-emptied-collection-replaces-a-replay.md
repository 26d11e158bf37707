# Row 5404: a replay turned the removal of one field into the delete of its hash

**Found by** an independent test of incidents, with two approvals.

**Symptom.** The first approval lost `HSET parcel weight 2kg`, and the second a checkpoint with `HDEL parcel hold`. The replay applied both, left no hash, and exited with 0.

**Cause.** A removal that leaves no element is stored as the delete of its key, which a checkpoint could not tell from a `DEL`.

**Fix.** After an approval that delete has an inheritance, like an increment. It is `undecidable` if an earlier approval has lost a write of the key, and supersedes no lost `SET`.

**Test.** `TestCollectionThatASecondLossHasEmptiedReplacesNoWriteOfTheFirst`. The finder's script passes.

**Cost.** Two bytes in such a delete.
