# Two rebuilds at the same clock reading share their terms

**Found by** a review of the fix for [row 243](row-243-two-rebuilds-share-terms.md). If the leaders' clocks read within seconds of each other at two
rebuilds of disjoint nodes, modulo 48.5 days, receipts can repeat.

**Cause.** Only the clock separates their terms.

**Open.** The rebuilds share no state, so any choice of terms leaves a chance of a collision. Random terms would lose the order that lets the second
rebuild accept the nodes of the first.

**Test.** `TestRebuildsAtTheSameClockReadingShareTerms`, an expected failure.
