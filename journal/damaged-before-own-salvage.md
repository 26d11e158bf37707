# A key answered `DAMAGED` although the primary had it

**Found by** the simulation, twice (seeds 1050940 and 801224). A healthy partition without a loss report answered `DAMAGED` for about 150 ms.

**Cause.** A new primary switched to a pending checkpoint with a lost block, and moved the entries that it replaced to its quarantine. Until it had salvaged the
block from there, reads said that no copy could supply it. Clients do not retry that error.

**Fix.** A primary with such an item answers `TRYAGAIN` until its second round of salvage attempts. **Test.** `TestPrimaryThatCanSalvageABlockItselfAnswersNoDamaged`.

**Cost.** If the item cannot supply the block, `DAMAGED` comes one round and a second later.
