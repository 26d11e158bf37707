# Row 5406: a replay from a checkpoint took `LSET` and `LINSERT` for pushes

**Found by** an independent test of incidents, which compared replays with Valkey.

**Symptom.** `LSET route -1 Lyon` was lost, and the application wrote that item again. The replay appended `Lyon`, and reported `applied`. A lost `LINSERT` doubled a kept item.

**Cause.** A checkpoint shows only that an end item has a lost decree. The primary refused if a kept item had that position, and a later write or pop had erased this evidence.

**Fix.** After an approval, the header of a list records that an item has been removed or replaced. A later record at the position proves it to have been free only without that flag.
Likewise, a field that a later increment has only extended counts as kept.

**Test.** `TestCheckpointTakesNoRewrittenItemForAPush`, and a case of `TestLostTransactionsAreReplayedOnceOrListed`. The finder's script passes.

**Cost.** A lost push in a checkpoint needs a review if its list has had both a pop and a push at that end since.
