# Holders of the metadata log

**Problem.** The [design](../docs/design/metadata.md#confirmation) puts a sync on storage nodes before every action of the leader. That must not slow a recovery, and must work on
three nodes and on full disks.

## Choices

| Question | Lost | Chosen |
| --- | --- | --- |
| Where a node stores entries | Its shared log: that pauses for up to 100 ms in a mass recovery, keeps its live records in memory, and stops on a full disk | Its own reused files |
| A bad sector | Two copies, which double the bytes of large entries | One parity sector for each frame |
| When to take a snapshot | With each Raft snapshot, which knows nothing of a holder's space or losses | When a holder asks, or the roster or a disk changes |
| A new leader's unconfirmed entries | Bodies in the replicated state | Followers keep them in memory. A snapshot covers any gap |
| From how many racks one is capped | Three. A quarter of three or four racks is one rack, which could then never confirm | Five. With fewer, one rack recovers alone, and so its loss costs the proof |
| Retries on an unconfirmed lone reader | No outcome, which ends exactly-once answers whenever two of three nodes are down | The outcomes that confirmed records have decided |

The losing options were not built.

## Measurements

`salvor drill bench/outage.yaml --tls`: 400 nodes and 48,000 partitions on one 32-core machine, alternating with 56ceeca. Medians and ranges, in seconds. Each commit also has unrelated changes.

| Commit, runs | Writable, 56ceeca | Writable | Three copies, 56ceeca | Three copies |
| --- | --- | --- | --- | --- |
| 8274a70, 3: a holder is slow after 100 ms | 2.87 (2.56-3.23) | 2.76 (2.76-3.01) | 8.1 (7.9-9.3) | 12.3 (9.1-13.6) |
| f773add, 4: slow relative to the mean wait; snapshots deferred; two more entries in flight | 2.27 (1.89-3.03) | 2.38 (2.27-2.44) | 7.0 (6.0-9.2) | 7.2 (6.7-7.3) |
| 36d630b, 6: sent at the commit; members' saves paced | 2.46 (1.96-7.03) | 2.51 (2.03-3.49) | 7.2 (5.8-10.3) | 7.9 (7.0-10.4) |

The host withheld much CPU time in the last series, and a sixth run of 56ceeca timed out at 90 s. The time to writable is within the noise, which could hide a loss of a tenth. The changes within a row
were not measured separately, and the last row shows no gain. 70 to 90 nodes became holders in the second series.

The longest stall of a partition whose primary fails, at 8274a70 with `--rate 30000 --tls`, over three runs:

| `bench/FAULT.yaml` | 56ceeca, ms | With holders, ms |
| --- | --- | --- |
| `crash` | 420 (354-429) | 357 (356-419) |
| `freeze` | 432 (431-463) | 440 (370-459) |
| `freeze-with-leader` | 919 (910-928) | 861 (856-861) |

Where all disks of the nodes are slow, each metadata entry now takes one of their syncs. That includes a higher decree limit.

## Bugs on the way

- Reserved files were allocated and not synced, so a power cut gave their space away.
- Any answer postponed a holder's retry, so one lost answer left entries unconfirmed for seconds.
- A new leader took the entries of its first 300 ms for released without a quorum, and sent unconfirmed assignments beside one.
- Withheld renewals counted as unreceived, so a leader that awaited its holders declared healthy nodes down.
- A decommissioned node left the roster while it was still a member of write sets, which could leave those without holders.
