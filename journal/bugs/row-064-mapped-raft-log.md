# A mapped Raft log hid the entries that a failed fsync had lost

**Found by** an independent test on real file systems. A member's fsync failed while another process had `raft/log` mapped. After a restart
and a remount, committed entries were gone.

**Cause.** The restart relied on `FADV_DONTNEED`, which skips mapped pages.

**Fix.** The Raft log is loaded with direct reads. The one remaining use of that advice, after a table copy, only saves memory. See [the
design](../page-cache.md#advice-is-no-evidence).

**Tests.** `TestIncident64MappedRaftLogIsReadFromTheDevice` on real file systems, and
`TestIncident64RestoredTableCountsOnlyOnceTheDeviceHasIt`. The fault layer keeps stale pages despite the advice.

**Cost.** A member reads its whole log from the device at each start.
