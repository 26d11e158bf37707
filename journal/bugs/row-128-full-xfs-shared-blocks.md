# A node did not start on a full XFS disk whose files shared blocks

**Found by** an independent test of the log. After `cp -a` of its directory on the same disk, the start failed with `ENOSPC`.

**Cause.** A start relied on overwrites needing no space. An overwrite of a shared block needs a new one.

**A first attempt.** [The reserve file](row-127-full-disks-and-power-cut.md) helps only where this program has run before the disk filled,
because a copy of it is sparse. A start without any write was rejected then: a run must be on its disk before it registers, or the next
start is taken for an image.

**Fix.** The metadata service now keeps that fact. Such a run registers as unstored, and a disk that names the previous run continues it. The
run writes no log record until it has stored its identity and the service has stored that, so this disk lacks nothing. The repair of the
log's tail waits for space too.

Spin refuted the first version: an image from the middle of the previous run continued the generation too. The service therefore also keeps where the log ended.

**Tests.** `TestUnstoredRun...`, `TestImageFromBeforeAnUnstoredRunIsNoWitnessOfItsWrites`, `TestShorterImageContinuesNoUnstoredRun`, three mutants, and
the Spin bound `unstored`. The first reproduction passes unchanged.

**Cost.** New fields in the registration and the node's record, so it needs cluster version 3. A disk forgets its unstored runs, so `meta rebuild`
may take it for an image, and ask for an approval.
