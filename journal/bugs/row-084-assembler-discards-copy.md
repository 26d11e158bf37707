# An assembler emptied itself in a loop

**Found by** an independent test of real processes, and by the simulation's check that no partition stops. A copy that was catching up lost the
metadata service, while the partition opened without it and took a checkpoint. It raised about 20,000 digest alarms in 10 s.

**Cause.** The assembler fetched a donor's checkpoint beyond its own seal, took its log for diverged, discarded it, and asked again.

**Fix.** `acceptDonation` takes no checkpoint beyond the seal. A donor's entries contradict an assembler only if that donor ends exactly at the seal.
So neither can [stop the partition](row-065-contradiction.md).

**Tests.** `TestAssemblerTakesNoCheckpointBeyondItsSeal`, `TestOnlyADonorAtTheSealContradictsAnAssembler`, and the whole incident in
`TestAssemblerThatMissesTheOpeningKeepsItsCopy`. The first case now has no alarm and no quarantine item. **Cost:** none.
