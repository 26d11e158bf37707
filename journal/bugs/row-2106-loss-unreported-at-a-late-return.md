# A complete copy returned, and nothing reported the loss (row 2106)

**Found by** an independent test of the stated limits, on 3dd9de4. Two logs were rolled back, which is outside the fault model, and remote marks were off.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After four restarts, the complete copy was erased without a quarantine or an alarm | The seal that voided its writes was pruned, and a checkpoint had replaced the entries with which it could compare digests | The record keeps, for each copy outside the write set, the lowest seal that it has missed. The copy stops the partition, as at an early return |
| The loss of the last write showed nowhere | The copy had not logged its commit, so the write looked like one in flight | `diagnose --keys` compares each receipt with the record's seals |

The nodes cannot report the second case. A backup may hold an entry that the primary's disk never synced, so the same three logs follow from a harmless power cut. Only a receipt, or a remote mark, shows the acknowledgement.

| Alternative | Why not |
| --- | --- |
| Keep every seal while a copy is absent | The record would have no bound |
| Quarantine each copy that no seal can prove | Every stale copy would raise an alarm after three failovers |
| Log the commit before the receipt | A second sync for each write, against a fault that marks already detect |

**Tests.** `TestLateCompleteCopyStopsThePartition`, `TestLateStaleCopyStopsNothing` and `TestReceiptShowsTheLossOfTheLastWrite`.

**Cost.** About 20 bytes in a record for each absent copy, from cluster version 5 on. A key lookup fetches the seals of all partitions.

On real processes, the late copy now stops the partition and keeps all 100 writes. The last write's commit was logged in each of six attempts, so its case was run without the copy's return: the lookup of its receipt exits with 3, and did with 0.
