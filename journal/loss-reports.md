# Exact loss reports

## A damaged entry loses only itself

An approval cut the history before the first entry that no copy had intact. The later entries' digests chain over the lost value, so they
could not simply stay.

| Option | Verdict |
| --- | --- |
| Write the later entries again under new decrees | Their receipts would be wrong, and it needs a primary |
| Treat the key as a lost block | The key would become absent. Every other lost decree leaves the previous value |
| Keep the header, and let the record excuse its digest | Each verifier, the archive's included, would need that record forever |
| Replace it with an entry that has no effect and the same digest | Built. Its key is the XOR of its own hash and the original digest, so it still fails after any other predecessor |

The record lists the decrees, and binds intact copies too: otherwise two copies of one position would answer differently. One case remains.
If a table that contains the write was built before the failure, and is installed after the approval, the write returns.

A review found two faults, each with a script. A copy that had flushed the write returned with a valid position, and served a value that the
others lacked; such a checkpoint is now void, like one beyond the best copy. And the replacement kept the write's identifier, so a retry got a
receipt for a write without an effect. The rule does not cover a checkpoint that is donated by an archive or a node that has missed the approval.

1,000 simulated lossy recoveries (`TestLossReportsCoverEveryLostWrite -full`), 250 for each source. The earlier figures are those of
[damage-sweeps.md](damage-sweeps.md), on other schedules:

| Source | Figure | Before | After |
| --- | --- | --- | --- |
| `witness` | Writes lost, median / max | 95 / 2,526 | 5 / 17, the entries of the bad sector's frame |
| `decree_limit` | Reported and not lost, min / median / max | 517 / 765 / 10,102 | 34 / 585 / 8,997, at 18.75 and 187.5 writes/s |
| `decree_limit` | Likely end less real loss, min / median / p99 / max | - | -157 / -1 / 16 / 32 |

Random schedules found two faults in the first version. The leader panicked on a diagnosis whose evidence was newer than its sealed record.
And the log replay put a replaced write into the quarantine from several threads, before that was loaded.

## The end of the time window

The window ended at the time of the diagnosis at the latest. That was wrong: a write set that is only cut off acknowledges writes until its isolation
timeout, also after an approval. Silence, a closed connection and one restarted member prove nothing (a copy of its directory may have started
beside it). So the proven end is the isolation timeout or a clean stop, and the silence is shown as the likely end. Each election also moved the
end, because a new leader assumes fresh leases. The leader now stores the end of each run's isolation timeout, and removes it before it renews
that run.

A first `diagnose --csv` said "likely loses nothing" whenever the estimate was 0. In the runbook's rehearsal that hid 12 lost writes, all made
before the first saved committed point. It now says so only with a witness.

## racks-destroyed

18 nodes, 1,200 partitions, 5,000 operations/s, isolation timeout 8 s, seed 1, one run each on a shared machine:

| | Reports | Restart empty | Certainly / likely / at most | Receipts lost | Longest loss |
| --- | --- | --- | --- | --- | --- |
| Without an archive | 252 | 51 | 4,547 / 7,016 / 21,743 | 7,568 | 14.3 s, the whole run |
| `--archive` | 252 | 0 | 0 / 472 / 14,470 | 89 | 0.1 s |

No report disagreed with the receipts. `TestLossComparisonRefusesEachWrongReport` changes a report in nine ways, and each fails the comparison.

## The key lookup

The tool fetches the reports once, and matches the keys itself. With 48,000 partitions and 8,500 reports, a million keys take 1.2 to 2.3 s on an idle
machine ([figures](earlier-figures.md#keys-at-risk)). One run at a load of 40 took 1.40 s as text, 3.10 s as JSON and 2.30 s as CSV.

A backslash in the file is literal by default, unlike in `--key`: read as an escape, it would silently give the
answer for another key.
