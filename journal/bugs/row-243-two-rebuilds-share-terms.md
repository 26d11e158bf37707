# Two rebuilds with disjoint nodes used the same terms

**Found by** an independent test. Different writes got identical receipts, and the service halted when the first rebuild's nodes returned.

**Cause.** Each rebuild added a constant to the highest term that it heard.

**Fix.** The term offset comes from the leader's wall clock. Where that is not far enough above the heard terms, the offset keeps the clock's
remainder modulo the lead.

**Rejected.** The larger of the clock and the heard term plus a lead collides again, if both rebuilds heard a recent earlier one. A clock in
milliseconds gives ballots above 2^53, which JavaScript clients round.

**Tests.** `TestSecondRebuildWithoutAWitnessOfTheFirst`, `TestNodesOfAnUnseenRebuildReturnBeforeTheApproval`, and on processes
`TestRebuildsOfDisjointNodesIssueDifferentReceipts`.

**Cost.** Ballots and decrees have 15 digits after a rebuild without a node. [Equal clock readings](row-346-equal-clocks-share-terms.md) still give the same terms.
