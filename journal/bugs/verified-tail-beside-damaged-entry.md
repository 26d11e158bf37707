# A verified tail decided about another witness's damaged entry

**Found by** the simulation, once it required that no approval is needed while the answering copies hold a proof (seed 3333). A crashed primary had
an unacknowledged entry in a bad sector. The two backups, which had lost power, proved that it was never acknowledged. The partition needed an
approval because the primary answered too.

A review of that rule then found the reverse, a **loss without a report** inside the fault model. An image with its memory lacked a write, and the
other witness had it in a bad sector. The partition was sealed at the image's end.

**Cause.** With a verified tail, the history had to reach only the shortest verified one. That was too much in the first case. In the second it
trusted a tail that the same rule distrusts when the longer history is readable.

**Fix.** Beside another witness, the history must reach the second-shortest end, whether or not a tail is verified. One disk at most lies, so that
end is at or above every acknowledged write. Without damage the recovery point is unchanged, so the Spin model, which has no damaged entries, is too.

**Tests.** `TestVerifiedTailVoidsNoDamagedEntryOfTheOtherWitness` and `TestDamagedEntryOfOnlyTheVerifiedWitnessNeedsNoApproval`. A row of
`TestProvenDecisions` had required the lossy seal, and is now a row of `TestDamagedDecisions`.

**Cost.** If only two witnesses answer, and the longer one has a bad sector in an entry that the other lacks, the partition waits for a third copy or
an approval, even if that entry was never acknowledged. The evidence is the same as for the image. A torn write is not such an entry.
