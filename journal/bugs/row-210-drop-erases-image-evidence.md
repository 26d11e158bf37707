# A drop erased the run that would expose an image (row 210)

**Found by** an independent test of the rebuild. Two nodes failed, were dropped, and were restored from cold backups before the metadata was lost. The third copy
had been off since the backup. The rebuild heard every node, and 40 to 48 of 300 acknowledged writes read nil.

**Cause.** Peers knew a node's run only from its grants, and a drop or a seal clears those.

**Fix.** A change that leaves a copy without a grant, or removes it, stores the node's registered run and the revision of that registration in `Record.FormerRuns`.
A disk that has neither the run nor a later revision is an image, whether it is heard or returns later.

A missing run also made the rebuild take an intact disk for an image after a crash loop, whose runs log no revision. The identity now
lists 16 more runs.

**The option that lost.** Every node's run in the definition would reach more peers, but each restart would make every node sync its identity.

**Test.** `TestRebuildFindsTheImageOfADroppedNode` and the other tests in its file. On real processes both images are found, and all 300 reads are refused.

**Cost.** A record has one more element for each copy without a grant, and for up to three removed copies. An identity grows by up to 16 run IDs.

**Limits.** An intact disk counts as an image after 18 consecutive registered runs that logged no revision, if no change of the record came between.

## Three more ways to lose the evidence

A second independent test lost 38 to 40 of 300 writes in the first two ways. A review suspected the third, and a script confirmed it.

| Cause | Fix |
| --- | --- |
| A rebuild cleared the grants of unheard nodes, and kept their runs only in the metadata, which was then lost again | It moves each grant into `FormerRuns`, with the newest run that the halted service or any record knows. A disk that has a named run, but claims an earlier generation than that run's, is an image |
| An image had registered with restored members, which were then emptied. Its later revision, of another branch, excused the missing run | The identity stores the newest revision at each of its last 16 starts. Unless the halted log or a common leadership shows one branch, only a run from before those is excused. Grants in superseded records count too |
| A drop erased the ballot that exposes an image from within a run. Missing commits of the same ballot were never compared | A `FormerRun` has the ballot and decree that were committed at the drop. Two present or former members that end below a known commit are images |

Each rule only adds images, so it can cost an approval, and cannot lose a write.

**What failed.** Comparing the decrees of running members took intact disks for images in 14 of 1,500 rollback schedules, because a partition keeps
committing between two dumps. A copy whose current run holds a role is now exempt. And a run that only the restored service had registered
made the rebuild refuse the true disk (`TestRebuildTakesNoImageAsAWitness`), so `KnownRun` now names its entry.

**Tests.** `restore_erased_evidence_test.go`, `TestEarlierRebuildErasesTheRunThatExposesAnImage`, and `spec/images.pml`, which was written after
the code and models the runs but not the commits.

**Cost.** An identity grows by up to 16 revisions, and a `FormerRun` by two integers. On emptied members, a true disk counts as an image if a
substitute of it has held a role under a restored service.

An image that the restored members registered about 15 times was still excused: [row 211](row-211-image-forgets-its-own-starts.md).
