# A copy with every write salvaged nothing after four seals

**Found by** an independent test of table damage, on 877d2b1.

**Symptom.** 36 keys stayed `DAMAGED` after the return of a copy that had all of them.

**Cause.** Once its seal was pruned, the copy clipped its log at its committed point, below the table's last write.

**Fix.** [One salvage](../one-salvage.md) had already fixed it. A donor joins its quarantined entries to its log by their digests, and the
table's position proves them.

**Test.** `TestCopyBehindAPrunedSealSalvagesALostBlock`. The first case salvages all 36 keys.
