# A read-only run after an unstored run gets a new generation

**Found by** a review of [unstored runs](row-128-full-xfs-shared-blocks.md), and shown in the simulation. **Open.**

**Symptom.** A node runs on a disk that takes no write, and at its next start most of a log file is unreadable. The disk gets a new generation, so
it is no witness when the sectors return.

**Cause.** A disk continues an unstored run only if it shows that its log is as long as before. A read-only run does not know its log's end.

**Not tried.** The registration could carry the lower bound that the identity and the mark give. That changes the rule for generations, so it needs the Spin
model first, and it would not cover a power cut.

**Test.** `TestReadOnlyRunAfterAnUnstoredRun`, an expected failure.
