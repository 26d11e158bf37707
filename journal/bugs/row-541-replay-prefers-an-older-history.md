# A replay preferred an older lost write, and a purge deleted the newer one (row 541)

**Found by** an independent test of row 502's fix, on real processes.

**Symptom.** An unheard rebuild's writes are quarantined above the report's end. The kept history writes the same 20 keys, takes a checkpoint, and loses it in an
approval. A replay applied the older values and reported nothing of the newer ones. A purge then deleted all items.

**Cause.** The versions of a checkpoint are ordered against other writes by decree, and the older history has the higher decrees.

**Fix.** If the write with the highest decree is above its report's end, and a different write of the key has a higher ballot, the key is `undecidable`.
An order by ballot was rejected, because a checkpoint has only an upper bound for it. An older history with higher ballots escapes this rule (row 543).

**Test.** `TestWriteAboveTheReportSupersedesNoCheckpointOfAHigherBallot`. One run on real processes gives `undecidable 20`, and the purge keeps all items.
Without the checkpoint, the 20 keys still get their newest values.

**Cost.** Neither write is replayed. The operator takes the value from `quarantine export`.
