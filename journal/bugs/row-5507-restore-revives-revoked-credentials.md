# A restore made revoked credentials valid again (row 5507)

**Found by** an independent test of credentials, on 76fac1a5.

**Symptom.** After the loss of all disks and a `restore` with the same credentials directory, a revoked password read the data, and a revoked operator turned the archive off.

**Cause.** Only the processes' data directories had the revocations. `revoked.log` lacked the passwords, and nothing sent it.

**Fix.** `revoke` logs passwords too. `bootstrap` and `restore` send the log to every process, the latter before any partition is restored.

**Rejected:** revocations in the archive. A restore to an earlier time must still have the later ones, and whoever can write the store could then lock the operators out.

**Test.** `TestRestoreKeepsRevocations`, on real processes. **Cost:** one request to each process for each line. The log has only the revocations that were made with that directory.

The first version waited 5 s for a silent process at each line, which an independent test of the fix found. A process that fails once is now left to the relay
(`TestRepeatedRevocationsSkipAProcessThatHasFailed`).
