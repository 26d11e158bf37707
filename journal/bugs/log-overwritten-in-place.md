# A log that was overwritten in place stayed incomplete

**Found by** a review, and shown in the simulation. An older copy was written over the log of each running node, as `cp` does. After a later
power cut, the nodes refused to start or lacked acknowledged writes.

**Cause.** The periodic check compared inodes and sizes, and an overwrite changes neither. Only the weekly scrub read the files.

**Fix.** The check reads the catalog, and each file's header copies from the last one that it has seen. An older version always lacks one of
those. The node then rewrites its log from memory. A read before each acknowledgement lost: the new write is on the disk, and no check can
prevent the loss of earlier ones a moment later. A power cut before the rewrite is [the case of earlier logs](row-092-earlier-logs.md).

**Tests.** `TestSegmentThatIsOverwrittenInPlaceIsRewritten`, `TestLogThatIsOverwrittenAfterItsCheckIsRewritten`, and three mutants.

**Cost.** Each header copy is read back once, and one sector of each log file every 2 s.
