# Damage on a donor defeated a whole salvage (row 2124)

**Found by** an independent test of the core, on 3dd9de4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One bad sector of the donor cost 6,300 keys instead of 8 | A gap was filled whole or not at all | The extraction reads around the donor's lost blocks and absent files. Their ranges become new gaps, below the salvaged keys |
| A damaged entry of another key cost the block | A donation ended at the first damaged entry | The donor sends its key and digest. The key stays lost, unless a later entry sets it |
| An older item hid a better one | The donor offered only its oldest checkpoint | A request selects a candidate, and the reply tells whether another follows |

The remaining gaps get new names. With the old name, a copy that still had the wide gap would apply the narrow one's deletion to all of it.

**Tests.** `TestDamageOfADonorCostsOnlyItsOwnKeys` is a property over random tables, bad blocks and damaged entries: each key that the donor can read is salvaged, and no other changes. It found that
the first version ignored the intact filter segments of a lost block. `TestDamagedEntryOfADonorCostsOnlyItsKey` and `TestOlderItemDoesNotHideABetterOne` run in the simulation.
The first case loses 8 keys, and the second none.

**Cost.** A partial salvage ends the approval of the wider block, so the rest needs its own. The last two fixes add fields to `EntryRequest` and `EntryReply`, and need cluster version 5.

The third case rewrote its table by a merge of expired keys, which an absent copy now prevents. It was run with the approval of a distant block instead: 12 keys were lost before the fix, and none after.
