# A stored state could exceed a log record

**Found by** a review. It was not run on real processes.

**Symptom.** None was seen. The log panics at a record above 4 MiB.

**Cause.** Until an assembler has read its new checkpoint back, its state has both manifests, and each may take 3 MiB.

**Fix.** A copy whose manifest exceeds 896 KiB reads the new one back before it switches.

**Test.** `TestStateWithAReplacedCheckpointFitsInALogRecord`, which built a record of 4,236,947 bytes without the fix.

**Cost.** Such a partition opens later, by the time of that read.
