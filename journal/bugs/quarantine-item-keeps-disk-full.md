# A quarantine item kept a disk full

**Found by** a review, and shown in the simulation. The node never rejoined, although its log had space to free.

**Cause.** The item needed space, and the reclamation that frees space waited for the item.

**Fix.** The node empties [the reserve file](row-127-full-disks-and-power-cut.md) for such an item. One that exceeds the reserve still
needs an operator to free space. The node remains a witness and a donor meanwhile.

**Test.** `TestQuarantineItemDoesNotKeepADiskFull`, and a mutant.

**Cost.** The node counts as full until it has allocated the reserve again.
