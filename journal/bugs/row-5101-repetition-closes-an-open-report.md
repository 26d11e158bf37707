# Row 5101: a repeated rebuild removes `own_ballots` from an approved report

**Found by** a review of the reports. One partition was approved after a forced rebuild, and a repetition proved the others. The stored report then had no `own_ballots` and no `rebuild_ballot`.
Without them, a lost receipt counts as kept if the best copy has its decree under a higher ballot, and the history no longer warns of the reports that the forced rebuild has erased.

**Cause.** A repetition gives the forced rebuild the kind of a proven one, so that a disk of another branch halts the service again. The reports were derived from that kind.

**Fix.** They follow the revision from which the rebuild has reported, which the repetition keeps.

**Test.** `TestRepeatedRebuildKeepsTheOwnBallotsOfAnApprovedReport`.

**Cost.** After a repetition, a partition with earlier approvals may be listed with missing reports, as before it.
