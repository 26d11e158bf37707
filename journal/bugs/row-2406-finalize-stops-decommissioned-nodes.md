# Row 2406: `upgrade finalize` stopped the partitions of decommissioned nodes

Found by an independent test of upgrades.

**Symptom.** Three decommissioned nodes still served with the earlier program. The finalization succeeded, and 3 of 16 partitions died.

**Cause.** The check of the programs skipped every decommissioned node.

**Fix.** It includes one that runs and has a copy, or is in a write set. An independent test of upgrades showed that the first condition alone fails after a pause of 2 s. `status` lists the program of one that runs.

**Open.** Under members of 56ceeca, an approved partition does not open while the nodes run a later program. Members of 3dd9de4 do not have that rule.
That leader waits until a quorum reports that it has synced the partition's relocation. Sending that field again would be false: since 3dd9de4 a node drops the relocations from the definition that it
stores, and a rebuild by 56ceeca would then prove a stale copy. Both fields are retired in the released layouts. `TestRollingUpgrade/56ceeca/approval` marks the bug, and shows that an upgrade of the members ends it.

**Test.** `TestUpgradeWaitsForADecommissionedNodeThatServes`.
