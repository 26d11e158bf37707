# A copy with an empty checkpoint salvaged nothing

**Found by** the simulation, once it required that no undamaged copy has the writes of a lost block. The block needed an approval, although a returning copy had all
its writes in its log.

**Cause.** Every key had been deleted before that copy's checkpoint, so it had no table, and the quarantine item omitted it. The entries of an item are verified from
the position of its checkpoint, and these did not follow decree 0.

**Fix.** An item that a salvage may need keeps its checkpoint even without a table. **Test.** `TestCopyWithAnEmptyCheckpointSalvages`. **Cost.** None.
