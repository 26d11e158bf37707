# A loss range was wider than the loss

**Found by** the [damage sweeps](../damage-sweeps.md).

**Symptom.** A report had 1,019 decrees for 7 lost writes. An entry that was damaged on every copy also lost all later ones.

**Cause.** The decree limit led by at least 1,024, and the digests of later entries chain over the damaged value.

**Fix.** Cluster version 3 had already changed both; [exact loss reports](../loss-reports.md) has the design and the figures. A damaged entry
loses only itself, and the limit follows the traffic, down to a lead of 64.

**Tests.** `TestEntryThatIsDamagedOnEveryCopyLosesOnlyItself`, `TestDecreeLimitFollowsRisingAndFallingUse`, `TestLossReportsCoverEveryLostWrite`.

**What remains.** Without a witness, the limit is the only proof of where the writes ended. A lower one would
[stop writes in a metadata outage](row-145-writes-stop-in-a-short-metadata-outage.md). The report gives the likely end beside it.
