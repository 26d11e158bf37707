# A deleted block prevented a salvage

**Found by** the simulation: `TestDeletedBlockDoesNotPreventASalvage` failed with seed 2 after an unrelated change of timing, and with seed 73 without it.

**Cause.** The donor's table had a lost block whose keys an approval had deleted. If the primary still listed that block as lost, it took the donor for unreadable, in every round.

**Fix.** `ListSalvageInputs` ignores the donor's accepted blocks. The test then passed with 300 seeds. **Cost:** none.
