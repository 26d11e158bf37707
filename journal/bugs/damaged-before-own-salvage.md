# A key answered `DAMAGED` although the primary had it

**Found by** the simulation, twice (seeds 1050940 and 801224). A healthy partition without a loss report answered `DAMAGED` for about 150 ms.

**Cause.** A new primary switched to a pending checkpoint with a lost block, and moved the entries that it replaced to its quarantine. Until it had salvaged the
block from there, reads said that no copy could supply it. Clients do not retry that error.

**Fix.** A primary with such an item answers `TRYAGAIN` until its second round of salvage attempts. **Test.** `TestPrimaryThatCanSalvageABlockItselfAnswersNoDamaged`.

**Cost.** If the item cannot supply the block, `DAMAGED` comes one round and a second later.

## A read that outlasts the salvage

**Found by** the same test (seed 1), once the confirmation of metadata had shifted its timing. 200 seeds pass on 56ceeca, which has the same code.

**Cause.** The answer was decided by the state at the end of the read. A read of the old checkpoint waited for the repair of its block, the salvage was installed
meanwhile, and the quarantine item went. The read then failed, and nothing said that the key had been restored.

**Fix.** A lost block counts only while the checkpoint that was read is the current one. Otherwise the answer is `TRYAGAIN`, for reads, scans and writes that read their key.
Testing whether the current checkpoint has any lost block would miss a salvage that restores only some.
**Test.** `TestLostBlockOfAReplacedCheckpointIsNoDamage`. The first test then passed 500 seeds.
