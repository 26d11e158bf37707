# Row 4204: a replay erased a later expiry of a collection

**Found by** an independent test of the fix of row 3307, which compared replays with Valkey. The bug is older than that fix.

**Symptom.** `HSET h b 2` and `HDEL h a` were lost in a checkpoint, and the application then set the expiry of `h`. The replay reported `applied`, and `h` never expired.

**Cause.** A copy wrote the elements in the order of their names. The removal emptied the key, and the assignment created another collection.

**Fix.** A copy puts its removals last. The commands of a log entry can also empty a collection whose other elements a client has removed since, so the primary restores a later expiry on every key that a replay writes.

**Test.** `TestOnlyAnAssignmentSupersedesALostWrite`, with the mutant `refilled_collection_keeps_a_later_expiry`.

**Cost.** None.
