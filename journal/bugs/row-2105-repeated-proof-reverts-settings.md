# Row 2105: a repeated rebuild says "proven", and keeps the forced one's settings

**Found by** an independent test of the metadata service. The forced rebuild heard two nodes that had missed three settings. After the repeated proof, `archive` was `none`, so the cluster had no backup.

**Cause.** A repetition stored only records and the lineage. The definition, the decommissions, the policy of the copies, the histories and the earlier deletions stayed those of the forced rebuild.

**Fix.** The forced rebuild stores its definition. The repetition merges three: that one, the proven log's and the running service's, and the operator's later change wins a conflict. It also takes
the proven cluster version, and a restore that was missed. Each proven record carries its partition's history, donations, earlier deletions and pages.

An independent test of the merge stored a lease of the proven log above an isolation timeout of the operator's. Both then stay as they are (`TestMergedDefinitionKeepsTheLeaseWithinTheIsolationTimeout`).

**Rejected.** Replacing the definition with the proven one. That reverts what an operator has set since, which is the same bug.

**Test.** `TestRepeatedRebuildRestoresWhatTheForcedOneHasMissed`.

**Cost.** Two stored fields, which need cluster version 5. At version 4 the histories are not restored, and a definition that was missed replaces the operator's settings; the command prints them.

**Not restored.** A record keeps its `DiskProofs`, but the mark holders of runs that the forced rebuild has not heard of stay unknown. The repetition compares the marks that are on the disks then, and
a holder that returns later refutes nothing.
