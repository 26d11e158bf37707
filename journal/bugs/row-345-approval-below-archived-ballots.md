# An approval continued below the ballots of the archive

**Found by** a simulation written for [row 242](row-242-rebuild-without-a-witness-of-the-first.md). The archive held the history of two rebuilds that no heard
node had seen. The approval after a third took its seals, and added one with a lower fence. The next sync of the archive did not finish.

**Cause.** A rebuild chooses its terms from the nodes alone, and the archive is read only later, for a diagnosis or an approval.

**Fix.** An archived record with a term beyond the leader's halts the service, and raises the term offset from which the next rebuild starts.

**Test.** `TestArchiveWithHigherTermsCallsForAnotherRebuild`. The case was not run on processes.

**Cost.** A further `meta rebuild` in that case. An approval that is stored while the archive cannot be read [needs a new archive](row-347-unread-archive-outranks-a-rebuild.md).
