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

**Still open.** A second independent test lost 38 to 40 of 300 writes in two ways. A rebuild clears the grants of gone nodes without keeping their runs
(`TestEarlierRebuildErasesTheRunThatExposesAnImage`). And an image that has registered with a restored service has a later revision, of another branch.
No fix of either has been tried. By reading, a drop also erases the ballot that would expose an image from within a run.
