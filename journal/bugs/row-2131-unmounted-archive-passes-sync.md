# A node without the mount archives to its own disk (row 2131)

**Found by** an independent check of the documented limits.

**Symptom.** One of three nodes had an empty directory at the path of a `file://` archive. `sync`, `verify` and `restore` exited with 0, and 108 of 600 synced writes were absent.

**Cause.** Each node trusted its own listing. The node without the mount built a second archive, and told its backups that their entries were stored.
That archive also had positions to report, so a loss report that only such nodes answered had no warning.

**Invariant.** An upload counts only if its directory is known to be the shared one.

**Fix.** Before and after each upload, the directory must have the cluster's descriptor, or a probe from another rack. A node without the mount therefore stores only its probe,
reports an error, and finds nothing when it reads, which the approvals already treat as unknown. A descriptor can be a leftover or a copy, so the leader also has one node store
a nonce and every other find it: at the end of each sync, and every 30 s for the alarm.

**Rejected.** An identifier in the directory, stored in the metadata: a copy has it too, and an emptied store would need an operator.
A majority of probes: the nodes of one large machine can be most of those that run during a start.

**Tests.** `TestSyncFailsWhileAPrimaryLacksTheSharedDirectory`, `TestNodesOfOneRackStartNoArchiveOnTheirSharedDisk`.
`TestApprovalIsRefusedWhileThePrimarysDirectoryLacksOlderHistory` had required the wrong sync to succeed, and now requires it to fail.

**Cost.** Two listings of one small directory for each upload to a `file://` store. A new directory needs live nodes of two racks. The nonce needs cluster version 5.
An empty directory that all racks share, as on one machine, still passes for a store that has lost its objects.
