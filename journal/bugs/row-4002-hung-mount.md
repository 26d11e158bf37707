# Row 4002: a request to a hung directory store never ended

Found by an independent test of backups.

**Symptom.** After a hung `file://` mount was replaced, no node uploaded again until its restart, and no error was shown. `archive status` never returned. In a restore, one node with a hung mount kept
partitions dead for 5 minutes, while the other nodes could read the store.

**Cause.** Only S3 requests had timeouts. The leader also asked no other node for a directory's evidence while it waited for one, because nodes may see different directories.

**Fix.** A directory's request times out after a minute without progress. A first version had the fixed timeouts of S3, and an independent test showed that a working mount of 1 MB/s then never got its archive.
A call that cannot be cancelled keeps its slot, and gets a private buffer. While the mount hangs, new calls are spaced by a quarter of that time, so a day costs under 64 slots.
Another node's reply replaces a silent reader's if it has the whole sealed history.

**Tests.** `TestDirectoryStoreEndsABlockedRead`, `TestSlowMountCausesNoTimeout`, `TestRequestsResumeAfterAHungMountIsReplaced`, `TestRestoreFinishesBesideOneHungMount`. On real processes, `sync` ended 54 s after the new mount, and the restore after 11 s.

**Cost.** Each read of a directory store is copied once, and opens its file for each MiB. A listing that needs over a minute fails, as on S3. A node that is limited to a few descriptors may use all its slots before the mount is replaced, and then needs a restart.
