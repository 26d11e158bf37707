# Two starts on an empty mount point made the intact disk an image (row 366)

**Found by** an independent test of the comparison of runs across generations, which had extended the bug to a disk that returns after `--gone`.

**Symptom.** A node starts twice on an empty mount point, and a peer stops between the starts. The node resumes its own disk, and the leader changes. After a rebuild on emptied
members, 6 of 10 partitions needed an approval, whether the node or the peer was heard or returned.

**Cause.** The peer names the first run of the substitute. The intact disk knows only the last one, and a missing run that was more recent than the disk's own listed starts was never excused.

**Fix.** That bound on starts does not apply to a generation whose last run the disk has followed. The disk must still have seen a leader that the peer's record has too. The guard is
`FOLLOWED_GENERATION` in `spec/images.pml`.

**The option that lost.** Excusing every run of such a generation would also close row 365, but two branches can assign the same generation.

**Tests.** `TestRebuildAcceptsAResumedDiskWhoseSubstituteHasRestarted` fails on all three paths without the fix. On real processes all 10 partitions are now healthy on each.
`TestStalePeerNamesAnEarlierRunOfASubstitute` shows what remains: the leader changes before the intact disk returns.

**Cost.** None in formats.
