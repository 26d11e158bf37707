# A read-only run after an unstored run gets a new generation

**Found by** a review of [unstored runs](row-128-full-xfs-shared-blocks.md), and shown in the simulation. **Open after a power cut.**

**Symptom.** A node runs on a disk that takes no write, and at its next start most of a log file is unreadable. The disk gets a new generation, so
it is no witness when the sectors return.

**Cause.** A disk continues an unstored run only if it shows that its log is as long as before. A read-only run does not know its log's end.

**Fix.** Its registration carries the lower bound that the identity and the mark give. The run's own identity stores that bound, so a later start with a shorter log
gets a new generation. The disk continues the unstored run if the bound reaches the recorded end, or is the marker of a clean stop. A first version compared the marker
too, and failed: a clean stop logs one record after it. The bound `read_only` of `spec/identity.pml` checks both halves of this rule.
With a fourth run, which reads the log again, it passes too (12,891,659 states in 1 GB, so the tests omit it).

**Open.** After a power cut, the disk has no such bound. After a crash, the mark can be below the recorded end. By reading, a read-only run that ends before it has registered
loses the generation too, because the next run repeats its registration without the bound. The metadata service would have to keep the recorded end until a start has read the whole log.

**Tests.** `TestReadOnlyRunAfterAnUnstoredRun`, `TestReadOnlyRunLetsNoShorterLogContinueAnUnstoredRun`, and the expected failure `TestReadOnlyRunAfterAPowerCutAndAnUnstoredRun`.
