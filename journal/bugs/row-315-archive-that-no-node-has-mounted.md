# A directory that no live node has mounted looks like an empty archive (row 315)

**Found by** the work on row 310, which left it open. Every copy was wiped, and every node restarted with an empty mount point. The report offered an empty restart,
and stated that the archive held no restorable position. It held all 1,000 writes. A report of a lost block did not mention the archive.

**Cause.** The leader took the absence of objects in a directory for a fact about the archive.

**Fix.** If no live node finds a position in a directory, and none has found damage, the report treats the archive like an unreadable one: it says that the archive
was not found, and may hold more. The token of a dead partition is refused once a node has the mount.

**Rejected.** Storing that the cluster has archived: the warning is also right without that fact, which a loss of the metadata would erase.

**Tests.** `TestReportWarnsOfADirectoryThatNoLiveNodeHasMounted`, `TestBlockReportWarnsOfADirectoryThatNoLiveNodeHasMounted`. On real processes, the dead partition's report had the warning only after the fix.

**Cost.** A directory that really is empty gets the warning too. An operator can still approve the report, as with an unreadable store.
That breaks no promise: the report covers every write that the approval loses. A refusal would leave a partition whose archive really is empty dead for good.
