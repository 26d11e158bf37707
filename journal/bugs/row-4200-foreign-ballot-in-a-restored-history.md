# Row 4200: a restored cluster called receipts of another history safe

**Found by** a review of the code, and reproduced on real processes by an independent test of restores.

**Symptom.** B was restored from A, and C from B. A had run on. In C, `diagnose --keys` called 198 of A's 300 later receipts safe, although their keys were absent. One restore sufficed for the receipts of an earlier restore of the same source.

**Cause.** The lookup took every ballot below a seal for one of the restored history. Ballots rise by random gaps, so those of two clusters interleave, and a record keeps only its newest seals.

**Fix.** A restore reads the source's archived lineage, and stores its ballots in the definition. The restored cluster archives them with its own lineage, so a further restore inherits them. Any other ballot matches `partition`.

`NewRestoredRecord` also drops `OmittedBallots`. That is harmless for the lookup: the approval after a forced rebuild is a seal, which excludes those ballots, or is marked as pruned.

**Test.** `TestKeyLookupMatchesAForeignBallotBetweenThoseOfARestoredHistory`, with the mutant in `source_ballots.yaml`.

**Cost.** Up to 256 ranges in the definition. A receipt of an older leadership counts as at risk. It needs cluster version 5 at the restore.
