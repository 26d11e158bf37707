# A missing table kept a partition read-only

**Found by** an independent test of table damage.

**Symptom.** The only surviving disk lacked one table. The new copies never finished, and the approval did nothing, because only a
primary applies one.

**Cause.** A fetch gives up on a block only when a holder of the complete file lacks it. A node that had recorded the file as lost
answered that it was absent, like any node that has not fetched it yet.

**Fix.** A node reports a file with lost blocks as complete, so a missing file is treated like a truncated one. A lone reader now also
looks for missing files without a read.

**Tests.** `TestMissingTableDoesNotPreventARecovery`. The second symptom, that a returning copy did not salvage the file, had ended with
[one salvage](../one-salvage.md); `TestFormerCopySalvagesAMissingTable` covers it. Both first cases pass.

**Rejected.** Creating an empty file in its place, which could replace one that an operator is putting back.

**Cost.** No message or format changes.
