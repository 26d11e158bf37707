# Row 3303: a replay applies the readable part of a transaction (open)

**Found by** a test of the fix of row 2112 with collections, on real processes. Before that fix, two bad sectors left 121 of 400 parcels incomplete, although 1,200 transactions were `applied`.

**Cause.** A checkpoint has records, and does not list the keys of a transaction. Those may be any keys of the partition, so nothing shows which records had a sibling in the lost block.

**Fixed in part.** Another checkpoint or the logs now replace the block, and that run left no parcel incomplete. A transaction that any other item shows to have a hidden key is withheld.

**Not tried.** Withholding every transaction of the checkpoint. One bad sector would then cost all its lost writes, plain strings included, and no command could apply them. Hash tags prove nothing: a tag's keys need not be adjacent.

**Test.** `TestTransactionWithAKeyInTheOnlyCopyOfALostBlock`, as an expected failure.
