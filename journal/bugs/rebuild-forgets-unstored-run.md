# A metadata rebuild forgot that a run was unstored

**Found by** an independent test of [unstored runs](row-128-full-xfs-shared-blocks.md).

**Symptom.** After `meta rebuild` had heard such runs, a restart gave their intact disks a new generation, and complete partitions needed an approval.

**Cause.** The node's dump named only the registered run, while its disk still named the previous one.

**Fix.** The dump carries the previous run and the end of its log, as the registration does. The rebuild stores them for each disk that keeps its generation.

**Test.** `TestMetadataRebuildKeepsAnUnstoredRun`, which also requires a new generation for two kinds of image, and a mutant.

**Cost.** Two fields in the dump, which are zero below cluster version 3.
