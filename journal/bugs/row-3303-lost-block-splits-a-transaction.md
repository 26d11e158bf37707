# Row 3303: a replay applied the readable part of a transaction

**Found by** a test of the fix of row 2112 with collections, on real processes. Before that fix, two bad sectors left 121 of 400 parcels incomplete, although 1,200 transactions were `applied`.
That fix covered the blocks that another item can replace.

**Cause.** A checkpoint has records, and does not list the keys of a transaction. Those may be any keys of the partition, so nothing showed which records had a sibling in the lost block.

**Fix.** Each record of a transaction with several keys stores the size of their common prefix. The scope of an idempotency ID counts as a key. A replay withholds the transaction as `damaged` if a lost block that no item
replaces overlaps that prefix. `--partial-transactions` applies the readable keys, for an operator who knows that no further copy will return.

| Option | Verdict |
| --- | --- |
| The size of the common prefix | Chosen. One byte confines a bad block to the parcels around it |
| Withhold every write of the checkpoint | Not built. One bad sector would cost all its lost writes, plain strings included |
| The number of keys | Not built. Later lost writes replace records, so a missing key would prove nothing for any but a parcel's last transaction |

**A gap of the first fix.** An independent test of it found that a later lost `EXPIRE` stored the value again without the prefix, so 9 of 100 such parcels were still applied in part. A write that keeps or extends a string or
an element now keeps its prefix too, until the next assignment. A plain expiry of such a string is then a transaction entry.

**Tests.** `TestTransactionWithAKeyInTheOnlyCopyOfALostBlock` and `TestWithheldTransactionIsAppliedWholeOnceAnotherItemShowsTheBlock`. The mutants are in `replay_hidden_keys.yaml`.

**Cost.** A new format in cluster version 5. In a table, a record of such a transaction takes 1 more byte, and a string or a delete 3. One bad block withholds all transactions whose keys share no prefix.
