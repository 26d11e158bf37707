# A second disk with an unheard upgrade cost each partition another approval (row 483)

**Found by** an independent test of the fix for row 215, on real processes. That fix introduced it.

**Symptom.** All 20 partitions were approved after a rebuild at cluster version 2. After a further rebuild, an intact disk returned with the unheard upgrade,
and all 20 needed another approval. Nothing was lost.

**Cause.** Only approvals since the last rebuild counted as covering the images.

**Fix.** An approval or a report since the rebuild at version 2 counts too. The same case then needed no further approval.

**Test.** `TestUnheardUpgradeNeedsNoSecondApprovalAfterAFurtherRebuild`.

**Cost.** None is known. An approval whose seal has been pruned does not count, which leaves a case of row 400.
