# An idle node with a slow disk counted as stalled

**Found by** an independent test of the [check for overwritten logs](log-overwritten-in-place.md), which caused it.

**Symptom.** With 200 ms for each read and 45 log files, idle nodes left their write sets about every 10 s. A `SET` got `READONLY`.

**Cause.** The check reads each log file in turn, and the stall timeout of 6 s applied to the whole check.

**Fix.** Each read that finishes restarts the timeout. That alone would still make tasks, the log's reclamation and a stop wait for all
reads. So a check also ends after 2 s, and the next one resumes with the remaining files.

**Test.** `TestSlowDiskWithManyLogFilesIsNotStalled`, and two mutants.

**Cost.** Where one pass over the log takes more than 2 s, an overwrite is found later: by one pause of 2 s and one read of the identity for each further check.
