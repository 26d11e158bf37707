# Row 3603: an idle partition counted as healthy during a network split

**Found by** a reading of the journal against the documents (row 2313), and then shown in the simulation.

**Symptom.** Six nodes were split into halves that both reached the metadata service. `status`, `partitions`, `diagnose` and the web page called each idle
partition `healthy`, also those whose next write failed.

**Cause.** The state counted the members of the write set that hold their roles. Only a write makes a primary drop a backup, and it never drops the last one.

**Fix.** The reported state omits each backup whose link to the primary has been silent for as long as raises `network_split`. A primary that reaches one backup is
`degraded`, and one that reaches none `read_only`. The idle probes already cover each of those links. Planning still uses the roles alone, so a wrong report moves nothing.

**Test.** `TestPartitionThatASplitKeepsFromWritingIsNotHealthy`, and the mutant `reported_state_omits_unreached_backups`.

**Cost.** While a link is broken, each `status` visits all partitions. The state changes about 5 s after the split.
