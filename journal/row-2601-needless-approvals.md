# Row 2601: intact disks cost approvals or time after a rebuild

**Found by** independent tests of the metadata service, of the documented limits, and of a record of requests.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A decommissioned node that started first prevents the proof | It is no holder, so it applied an entry that no disk stores, and any such disk contradicted the log | Only a disk with a copy can have served a read under that entry | `TestRetiredNodeThatStartsFirstCostsNoProof` |
| Two retired nodes delay each proof by the isolation timeout | Every name that did not answer counted as a possible server | A decommissioned node without a copy does not | `TestRetiredNodesDoNotDelayAProvenRebuild` |
| A copy of the discarded branch stops its partition after the approval | It compared its entries only with the kept branch's earlier approval | Entries from the start of a pending report go to quarantine with a lasting alarm | `TestCopyThatTheReportOfAForcedRebuildCoversStopsNothing` |

**Cost.** None.

**Open.** No fix was tried for these, which lose no write. `TestIntactDiskThatAProofHasNotHeardStaysAWitness` and `TestRepeatedRebuildProvesNodesThatJoinedInAnotherOrder` mark them.

- A disk that a proof has not heard starts a new generation if it has run since the run that the proven log names. A registration shows only the last run. To show more, it would have to prove that the
  omitted entries changed no copy, and a refused clone would have to forget those runs.
- A forced rebuild numbers the nodes that it has not heard of in the order of the cluster file. A repetition cannot use a log with other numbers.
