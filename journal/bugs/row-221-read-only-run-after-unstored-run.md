# A read-only run after an unstored run got a new generation

**Found by** a review of [unstored runs](row-128-full-xfs-shared-blocks.md), and shown in the simulation.

**Symptom.** A node runs on a disk that takes no write, and at its next start most of a log file is unreadable. The disk got a new generation, so
it was no witness when the sectors returned.

**Cause.** A disk continues an unstored run only if it shows that its log is as long as before. A read-only run does not know its log's end.

**First fix, replaced.** The registration carried the lower bound that the identity and the mark give, or the marker of a clean stop. After a power cut the disk has no
such bound, after a crash the mark can be too low, and the next run repeated an unfinished registration without the bound.

**Fix.** A read-only run is no witness, so it need not show anything. It continues the generation, and the metadata service keeps the required end (`NodeRecord.MinLogEnd`)
until a run has read the whole log. A shorter log then gets a new generation. The identity marks the run as read-only, so a repeated registration says so too.
An end of 0 could not serve as that mark, since an image with an empty log has it as well. A repeated rebuild takes no such disk for a witness, because no service has made the comparison.

**Cost.** If the read-only run was on a shorter image, the original disk can no longer resume its generation.

**Tests.** `TestReadOnlyRunAfterAnUnstoredRun`, `TestReadOnlyRunAfterAPowerCutAndAnUnstoredRun` and `TestReadOnlyRunLetsNoShorterLogContinueAnUnstoredRun`.
The bound `read_only` of `spec/identity.pml` holds without its former exemption. With a fourth run, which reads the log again, it passes too (8,961,019 states in 1 GB, so the tests omit it).
