# A restore hides the store's error (rows 605 and 323)

**Symptom.** The store answered reads of tables with 403. `restore` waited without a cause, and `diagnose` said that no action was needed.

**Cause.** A table transfer treats a failed read as a timeout, and only logged it.

**Invariant.** A command that waits names what it waits for, and the last error.

**Fix.** Each node monitors its reads at the store itself, so no reader can omit the report. The leader shows the failure as `archive_unreadable`. `restore` and
`rebuild status --watch` print the most urgent alarm, `recover` the read error, and `checkpoint` and `archive sync` the unfinished nodes or partitions.
An approval without a live node says so, instead of reporting no leader.

**Rejected.** Failing the restore at the first 403: it finishes by itself once the objects are readable. Passing errors up from each reader: there are four, and one had already been missed.
