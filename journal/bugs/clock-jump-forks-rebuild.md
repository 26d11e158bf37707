# A clock jump made a rebuild report a loss that had not happened

**Found by** an independent test of [the choice between branches](row-094-restamped-record.md), which caused it. One seal was dated an hour ahead and later pruned.
With every disk intact, the rebuild took a stale copy for a second branch, and stopped the partition.

**Cause.** The rule assumed that the wall times of seals rise along one branch.

**Fix.** The times count only if no member of the copy's write set shows that its record was succeeded.

**Test.** `TestClockJumpMakesNoBranchOfAStaleCopy`.

**Cost.** None. A jump can still cost an approval if those members are gone, or the stale copy returns after `--gone`.
