# Row 4305: a write returns after a rebuild that hears of no approval (open)

**Found by** seed 987 of the rollback schedules, which CI does not run. An approval restarted a partition empty while only one node was registered, and that node served a key as absent. It was then
wiped, and the metadata was lost again. The forced rebuild kept the intact copy of another node, so the key had its acknowledged value again. No acknowledged write is lost, and the first report names the write.

**Cause.** Only that node and the members had the approval. The other disks equal those of a cluster in which nobody approved anything, and in which their writes must be kept.

**No fix exists** for a forced rebuild: every holder of even a confirmed approval may be unheard.

**A proven rebuild** does the same from nine nodes, if the approval was never confirmed and its lone reader is unheard. Refusing reads until the confirmation would fix that case. It was not done, because
a partition with one live replica must serve reads, also when too few nodes run to confirm anything.

**Test.** `TestRebuildThatHearsOfNoApprovalKeepsItsLostWrites` marks both. The history checker has no exception for it, so seed 987 failed on the build that was examined.
In 10,000 schedules on a later build, only seed 3501 failed, in which both holders of a confirmed approval were wiped.
