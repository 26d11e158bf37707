# A run continued in the mount point of its unmounted disk

**Found by** an independent test of the log. Two nodes rewrote their files into the empty mount points. After a reboot the stale disks were
witnesses, and 100 of 200 writes read nil.

**Cause.** Files were found by path, so an unmount looked like their deletion.

**Fix.** Every call that takes a name checks that the path still leads to the locked directory, and otherwise fails with a local error.
Members use the same check. If `log/` is a mount of its own, the log is still rewritten; the identity is then stored again, so the former
log is short when it returns. A power cut in the few seconds before that is [the case of earlier logs](row-092-earlier-logs.md).

**Tests.** `TestBoundFSUsesOnlyTheLockedDirectory`, `TestNodeWritesNothingIntoTheMountPointOfItsUnmountedDisk` and
`TestLogFromBeforeARewriteIsNoWitness`.

**Cost.** Up to two `stat` calls for each use of a name. A node whose data directory itself was deleted needs a restart.
