# A node did not start on a full XFS disk whose files shared blocks (partly open)

**Found by** an independent test of the log. After `cp -a` of its directory on the same disk, the start failed with `ENOSPC`.

**Cause.** A start relied on overwrites needing no space. An overwrite of a shared block needs a new one.

**Fix.** [The reserve file](row-127-full-disks-and-power-cut.md) is allocated and never written, so XFS does not share its blocks. It helps
only where this program has run on the directory before the disk filled, because a copy of the file is sparse. The first reproduction builds
the directory with `cp`, and still fails; it passes if the node first runs there. A start without any write was rejected: a run must be on
its disk before it registers.

**Tests.** `TestAllocatedSpaceIsFreedAlthoughACopySharesTheFile` on real XFS. `TestStartWhoseOverwriteFindsNoSpaceLosesNoWitness` marks the
remaining failure as expected.

**Cost.** That of the reserve file.
