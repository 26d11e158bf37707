# A restore seals beyond a corrupt segment

**Found by** an independent test of the operator's tools. With a corrupt segment before the last, `restore` named no gap, sealed the new cluster at a position
that the archive could not supply, and waited until `--wait` ended.

**Cause.** The plan read only the object that held the restore point.

**Fix.** It verifies every entry from the checkpoint to that point. `archive verify` lists the same gap.

**Test.** `TestRestoreEndsBeforeACorruptInnerSegment`.

**Cost.** Each run of the command downloads those entries, which the nodes then read again.
