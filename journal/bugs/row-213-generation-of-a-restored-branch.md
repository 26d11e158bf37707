# A generation from a restored service hid an image (row 213)

**Found by** an independent test of the fix for row 211, on real processes.

**Symptom.** Restored members give two older images, or two empty disks, generation 2, and refill them from a stale copy. The members are then emptied. The rebuild
heard an intact peer, proved 12 of 16 partitions, and 300 of 400 acknowledged writes read nil.

**Cause.** A higher generation excused a missing run, unless the peer had seen that generation replaced. Generations, like revisions, have no order across branches.

**Fix.** Such a disk now needs a leadership whose log has the entry that names the run. A replaced disk remembers no earlier leader, so a direct comparison would
turn it into an image whenever a peer is stale. A third disk may therefore connect the two: each leadership that it has seen after one that has the entry counts too.
The rule only adds images.

**Tests.** `TestRebuildFindsImagesWithAGenerationOfTheRestoredBranch`, `TestRebuildHearsAReplacedDiskThatSharesNoLeaderWithAStalePeer`, and the guard
`FORKED_GENERATION` of `spec/images.pml`, which has no third disk. On real processes every read is now refused, on 4 and on 8 nodes, whether the images are heard or return.

**Cost.** On emptied members, a replaced disk counts as an image if a stale record names a run of its predecessor other than the last, and no heard disk has seen
the leaders of both.
