# The leader's work follows what has changed

## Problem

On 400 machines, the leader of e2314da2 used 1.4 cores and 168 Raft entries a second without a fault, and sent 480 MB when half of the racks
failed. 120,000 partitions did not start on 12 nodes within a minute. [Routes](packed-routes.md) and [the verdict on a rack](verdict-on-a-silent-rack.md) have their own entries.

`TestLeaderTrafficReport` in `internal/testing/sim` counts the leader's traffic at any size, and the tests beside it bound a small cluster's.
`bench/leader.sh` measures real processes.

## Changes, and what each gains alone

Simulated, with 400 nodes and 48,000 partitions unless noted.

| Change | Before | After |
| --- | --- | --- |
| A request is sent once for each record and leader. 300 pending requests in 0.7 s | 2,400 sent | 300 |
| Limits that no write awaits ride on periodic heartbeats, and are planned every 100 ms. 90 partitions, 43 requests a second | 43 entries/s | 10 |
| Lists of down and full nodes are sent when they change, the former as a bitmap. Assignments with half of the nodes down | 1.37 MB/s | 0.57 |
| The same at 3,840 nodes | 111 MB/s | 9 |
| Zstandard replaces S2 for entries. Bytes to holders in the failure | 16.6 MB | 11.1 |
| Sorted clock readings, and no scan of the addresses for each assignment. The loop during the bootstrap of 3,840 nodes, which now also omits the simulation's encoding | 44 s | 13 to 18 |
| A background snapshot is paced | The link's rate | 32 MiB/s |
| In a mass recovery renewals precede the planning, and all waiting events share one flush | One flush for 64 events | One for all |

The count of dead partitions was short by the number of partitions. So a healthy leader kept scanning all records for proofs by marks, and one with
only dead partitions never looked for any.

## Real processes

`bench/leader.sh 400 48000 40000 10`: 400 nodes on one machine of 32 cores, of which about 25 were busy, with TLS. Median (range) of three alternating
runs. 371deeba also has other changes of the same day. The 6 s of the failure include the steady traffic, and the answers to `status`.

| | e2314da2 | 371deeba | Goal on 400 machines |
| --- | --- | --- | --- |
| Without faults: cores | 1.79 (1.71-1.80) | 0.98 (0.96-1.01) | 0.3 |
| Entries/s | 267 (173-284) | 14 (14-16) | 20 |
| MB/s sent | 24 (19-28) | 4.7 (4.6-4.9) | |
| Half of the racks freeze: MB sent in 6 s | 409 (386-557) | 108 (101-110) | 30 |
| Seconds until the counts of `status` settle | 2.16 (2.07-3.34) | 1.35 (1.35-1.53) | 1.2 |
| They return: MB sent | 471 (459-524) | 163 (162-164) | |
| Seconds until all are healthy | 6.0 (5.1-8.7) | 4.4 (4.3-4.6) | |

120,000 partitions start on 12 nodes in 4.2 s, in one run.

## Options that lost

- **No repetition of requests at all.** The leader drops a heartbeat while it checks a disk, and forgets a verification after a lost block, and the node
  cannot tell. So a pending request is repeated after 8, 24, 56, ... renewals. Renewals, unlike time, stop while the leader is behind.
- **Holding limits in the next entry.** A partition with a proposed limit is not planned, so a failover would have waited for the batch. They are
  deferred before the planning instead. No new field was needed: a request is urgent if it comes in an unscheduled heartbeat, as all of the last release do.
- **Renewals on a connection of their own.** The wait for a former primary's lease relies on each later renewal carrying the new record.
- **Rarer searches for mark holders in a large cluster.** A lagging holder would have stayed for minutes. The searches only share their count of racks.
- **Four snapshots' worth of entries between two snapshots.** A disk that was full with the former reserve then stopped taking entries
  (`TestFullDiskKeepsTakingEntriesAndSnapshots`). An entry still takes two sectors, since a sector that was acknowledged is never rewritten. There are 19 times fewer of them.

The product grew by about 460 lines, without routes.

## What stands in the way

- **CPU time is now in sockets.** With 280 real nodes, a quarter of 0.74 cores is the leader's loop, of which a third searches for mark holders. The Go scheduler and its monitor take
  38%, reads and decoding 18%, and writes 13%. A poller as on the nodes could save the scheduler's share. 0.3 cores also need fewer messages: one session for each host.
- **Holders get most of the failure's bytes.** The simulation has no writes, and sends 27 MB. A real change has digests and times, and took 46 bytes instead of about 12, for each of 24
  holders. At 120 nodes the following 6 s also had a snapshot, of 250 bytes a partition for each holder. Holders could forward to each other, and a change could be a difference from its record.
- **Mark holders change often on a noisy machine**: 25 entries a second with 120 nodes on an overloaded one.
- **3,840 nodes miss their goals.** The report charges the leader's CPU time, on one thread, to the simulated clock. On an overloaded machine, with the nodes evicting its caches, a heartbeat took 30 µs, so
  38,400 a second saturate the loop. Half of the racks were writable after 16 s, and the run was ended during their return, whose slowness was not traced.
  1,920 nodes with 48,000 partitions took 3 and 6 s, at a loop that was otherwise two thirds busy. The failure at 3,840 costs 0.3 GB instead of 5.9.
- **Each node gets every address** after an election, and each returning node's. That is the square of the nodes. It needs only those of its peers.
- With any dead partition, `TickSurveys`, `TickTableVerification` and `UpdateDemand` still scan on a timer, and `status` reads the partitions of each node that lacks a mark holder.
