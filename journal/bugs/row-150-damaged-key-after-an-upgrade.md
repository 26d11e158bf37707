# An upgrade test once left a key DAMAGED

**Found by** an upgrade test on two cores, once.

**Cause.** Not established. 744f862 fixed [a likely one](../simulation.md). [Gaps from compactions](row-079-compaction-erases-intact-keys.md) and
[skipped blocks](row-115-scrub-skips-blocks.md) were the other candidates, and are fixed too.

**Test.** The `pending_salvage` directories of `TestGoldenDirectoriesOpenWhole` passed 24 of 24 cases on two cores of a busy machine. That proves
little: 160 earlier repetitions had not reproduced the failure either.
