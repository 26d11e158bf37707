# How many mark holders, and where

**Problem.** With three [holders](remote-marks.md), 84 to 91% of all partitions served when five of ten racks returned. The goal is 95% of those that have a copy, for any five racks,
also with three zones. Each holder costs two messages and a share of a sync for each frame, and stalls its owner when it fails, so the count should be the lowest that suffices.

## Bounds

Without zones, 45% of the partitions with a copy have only one. Five of the survivor's nine other racks are down, so 3, 4, 5 and 6 holders in different racks are all down in 11.9, 4.0, 0.8 and 0% of the cases.

With zones of four, three and three racks, let the large zone and one more rack return. No two nodes of that zone share a write set, so the fault model lets all their disks lie, and only
the fifth rack can supply a proof. Two thirds of the partitions need one. Any of six racks may be the fifth, so 95% take 5.6 holders on average. No eligibility rule avoids that without weakening the fault model.

## Options

Calculated from the real placement, over all 252 choices of racks. Each cell is the mean share, and the worst choice in ten random orders of the ties. The placement had no tie-break by racks yet.

| Holders | 40 nodes | 400 nodes | 40 nodes, zones | 400 nodes, zones |
| --- | --- | --- | --- | --- |
| 3, any racks | 94.5, 77.1 | 94.3, 90.0 | 92.5, 49.4 | 92.6, 60.6 |
| 3, lowest risk | 96.7, 87.0 | 96.6, 93.7 | 95.3, 53.8 | 95.4, 65.8 |
| 4, any racks | 98.1, 85.9 | 98.0, 94.6 | 97.0, 51.2 | 97.0, 71.2 |
| 4, lowest risk | 99.2, 94.0 | 99.2, 97.3 | 98.1, 74.4 | 98.2, 77.9 |
| 5, lowest risk | 99.9, 97.9 | 99.9, 99.3 | 99.5, 81.2 | 99.6, 88.8 |
| 6 | 100, 100 | 100, 100 | 100, 93.8 | 100, 97.5 |

**Lowest risk.** A holder in the rack of another member is useless for that partition, since the member returns with it. Choosing the racks that share the fewest partitions with the node and with each other
about halves the unproven share, for nothing.

**Placement.** Six holders still missed with zones, because some nodes had no peer in one of the six racks. Of equally loaded nodes, a copyset now takes one from a rack that is new to its members. That made 93.8% into 100%.
Rebuilds and balancing do not maintain it.

**Chosen.** A node takes the fewest holders, at least three, that are all down in at most 7% of the worst choices of half of the racks. Below 100 nodes the bound is 3%, since three unlucky nodes exceed the goal there.
The setting became an upper bound; a value `auto` would have meant 255 holders to a leader of the previous release. With the default placement, the worst choices of the four columns
now prove 97.9, 98.0, 100 and 96.2%, with 5, 4, 6, and 5 or 6 holders (`TestAnyFiveOfTenRacksProve95PercentOfTheirPartitions`).

| Not built | Why not |
| --- | --- |
| A holder in the node's own zone, verified by its own marks | Its confirmation would have to await its own holders, which doubles the hops |
| A table of the loss in each outage, from which nodes take holders until none exceeds 5% | Perhaps half a holder fewer. It needs state across nodes, and fits only the sampled outages beyond ten racks |

## A holder that fails

Simulated: 12 nodes with four holders each, 48 partitions with a sequential writer each, four seeds (`mark_holder_failure_test.go`). The node has copies of 12 partitions, and its owners have 23 to 36 more.
In one run with 42 nodes and 168 partitions, those were 12 and 41. The column "before" had two syncs for each commit.

| Failure | Slowest write of the further partitions, before | Now |
| --- | --- | --- |
| Killed | 55 ms | 55 ms |
| Frozen, also with the metadata leader; a stalled disk | 404 ms | 405 ms |
| Clean stop | 47 ms, until the owner's next heartbeat | 5 ms: the leader asks for that heartbeat |
| Full disk | 63 to 203 ms, with one sync | 6 ms: a refused mark causes a report, and the leader drops a live holder without a heartbeat |
| Disk with 30 ms for a commit | As slow as that, without end, since it is not impaired | Replaced after 1.1 s |
| Drain | 6 ms | 5 ms. The drain now waits for the drop |
| Killed without a metadata quorum | Until a leader decides | The same. [No local remedy is safe](remote-marks.md#review) |

A zone's outage stalls every partition in any case: for 444 to 455 ms without marks, and 445 to 454 ms with them.

A lagging holder is only replaced, never dropped, so a wrong verdict in a small cluster costs no proof. It has one side effect: marks had kept every disk busy, and without them a lightly loaded slow disk
was blamed a second later. Two attempts to sample it more often changed nothing, because its low samples were the remainders of running syncs.

A full disk has space again after each reclamation of its log, and was then chosen again. A run that has reported a full or stalled disk is now the last choice for 10 s.

**Replacing a silent holder sooner lost** (49859811, reverted). An owner named the holder that alone had owed a mark for two ticks, and the leader exchanged it in one entry. A frozen holder, or one with
a stalled disk, then stalled the further partitions for 205 ms instead of 405. But one lost mark, or a pause of 100 ms, exchanged a working holder, and the decrees and keys in its marks no longer counted: a loss range
in `TestMarksKeepTheirDecreesThroughAReclamationAndLostMessages` ended at 64 instead of 4. The number of stalled partitions follows from waiting for every holder. Waiting for six of nine would tolerate three
failures and keep the proof with five of ten racks, but doubles the messages, and needs nine racks that share write sets with the node. That is calculated only.

The changed timing also exposed a handoff to a preferred primary whose fence reply awaited a sync of seconds. The partition reopened without that node, and handed off again. Such a handoff is now postponed.

## The power event

`bench/outage.yaml` with TLS, 16 MiB logs and no wait for third copies, on 16 cores of a busy machine: writable after 3.7 and 5.6 s with marks, and after 5.1 and 5.0 s without. That noise decides nothing.
The write p50 before the event was 320 and 500 ms with marks, and 160 and 110 ms without, so 400 nodes on one machine and one disk do pay for them. With 80 nodes on five cores, turning marks on
raised the time to writable from 1.7 to 2.4 s, and the commit with one sync brought it to 2.0 s (two runs each).
