# Two rebuilds with disjoint nodes use the same terms

**Found by** an independent test. Different writes got identical receipts, and the service halted when the first rebuild's nodes returned.

**Cause.** Each rebuild adds a constant to the highest term that it hears.

**Open.** The offset needs a source that the branches do not share, such as the wall clock. The decree limit derives from the offset and would overflow, so
both must change. That was not implemented.

**Test.** `TestSecondRebuildWithoutAWitnessOfTheFirst`.
