# `inspect --export` counted unreadable values as exported

**Found by** an independent test of the tools: "2000 writes exported" and exit code 0, with over 20 values missing.

**Cause.** Only lost files, records and table blocks counted as omissions. An entry with a key and no value did not.

**Fix.** Such entries are named on standard error, are not counted, and make the exit code 1. `quarantine export` had the same fault.

**Test.** `TestInspectExportFailsOnAnUnreadableValue`. The first case now reports 1,974 writes and exits with 1. **Cost:** none.
