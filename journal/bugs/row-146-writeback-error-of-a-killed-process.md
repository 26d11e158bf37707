# A killed process's writeback error stops its successor (row 146)

**Found by** CI, in `TestIncident38TableFetchDoesNotTrustThePageCache/ext4`.

**Cause.** Linux reports a failed writeback that no descriptor has seen to the next sync, even in another process. The next run took that error for its own, and exited.

**Fix.** A table that another process or descriptor has written is synced once when it is opened, and verified on the device before it counts (`storage/table/handle.go`,
`vfs.SyncInheritedFile`).

**Test.** The same one. On Linux 6.18 it also showed [another bug](ext4-loses-rewritten-pages.md).
