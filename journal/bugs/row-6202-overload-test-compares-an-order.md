# A test of the mark holders compared their order (row 6202)

**Found by** a run of the incidents with more seeds than their default of four.

**Symptom.** `TestGeneralOverloadRemovesNoMarkHolder` failed at seed 5.

**Cause.** The node had the same three holders with the same grants. A search had listed one of them last, and the test compared the order too.

**Fix.** The test compares the sets. A holder that was removed and chosen again has a new grant, so it still fails.

**Open.** At one of 40 seeds (35), the only holder of a node counts as lagging, and the leader exchanges it for another peer in one entry. The node keeps a holder, and the test, which forbids any exchange, fails at that seed
(`TestOnsetOfAnOverloadExchangesAMarkHolder`, an expected failure). No fix was built: a holder whose delay rises first looks like the one slow disk that the exchange exists for, and waiting for the others
would delay every write behind such a disk.
