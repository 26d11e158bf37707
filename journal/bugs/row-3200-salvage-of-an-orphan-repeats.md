# A partial salvage repeated forever (row 3200)

**Found by** an independent test of the fix of [row 2124](row-2124-donor-damage-defeats-salvage.md), before its release.

**Symptom.** 19 approvals in 20 s took no effect, and each copy added a quarantine item and a table twice a second.

**Cause.** The range that the donor had lost too held an element of a deleted collection. The salvage wrote it, and so renamed the gap, which ended its approval.
The flush dropped the element as an orphan, and the next round wrote it again.

**Fix.** A gap changes only if its range shrinks, or it gets a record that no merge drops. An orphan is still written, since a later entry may have its header.

**Test.** `TestSalvageCountsNoOrphanAsProgress`. The first case needs one approval.

**Cost.** At most one lookup for each orphan before the first other record.
