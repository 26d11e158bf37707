# Damage sweeps

## Problem

The log and the transfer path had exhaustive tests of their own, and the random schedules damage a few sectors.
Neither shows that the whole stack (replay, evidence, seal, assembly, scrub, approval) ends in the right state for
every sector and every assignment of damage.

## Choice

The sweeps in `internal/testing/damage` run on the simulation. A case costs about 60 ms of CPU, where a cluster of real
processes takes 0.5 s to restart. Each case builds its own cluster from a seed, so it replays alone. The default
sample takes 2.9 s on 2 cores. `-full` takes 146 s with 20 threads on a busy 32-core AMD EPYC.

A clean second scrub would only show that the scrub agrees with itself. So each repaired case ends with a power
cut and an offline inspection of all three disks. Lost keys are found by searching the damaged sector for the
values' bytes, and lost writes by giving each write a key of its own and reading it back.

## Results

| Sweep | Cases | Outcome |
| --- | --- | --- |
| 324 sectors of 3 nodes x 4 modes x running, clean stop, kill, power cut | 5,184 | All repaired. No wrong read, new generation, alarm or damage to another partition |
| 4 log entries over 3 copies | 4,096 | 2,401 recover. 1,695 report from exactly the first lost entry |
| 4 table blocks over 3 copies | 4,096 | 2,401 recover. 1,695 name exactly the lost blocks |
| Kill or power cut of the donor or the receiver during a merge | 360 | All finish. The restarted node receives only blocks that are still bad |
| Write error, fsync error or failed disk, at each of 60 operations | 720 | The node exits. Its disk holds every write acknowledged while it was a member |
| One full disk | 200 | The node leaves the write set, and rejoins when it has space |
| Offline evidence against the started node's | 1,000 | Equal, including 611 cases with unidentified loss |

1,000 lossy recoveries ran at 18.75 writes/s, the target cluster's mean for one partition, and one in ten at ten
times that. No acknowledged write was lost outside its report. Each source had 250 cases:

| Source | Acknowledged writes lost: median / max | Reported and not lost: min / median / p99 / max |
| --- | --- | --- |
| `witness` | 95 / 2,526 | 0 / 0 / 2 / 4 decrees |
| `seal` | 215 / 3,524 | 0 / 0 / 1 / 1 decrees |
| `decree_limit` | 10 / 3,739 | 517 / 765 / 9,159 / 10,102 decrees |
| `block` | 90 / 11,310 | 0 / 19 / 1,228 / 3,401 keys |

The least excess of `decree_limit` is about half of the least lead, at which a primary asks for more. A `block` range also
covers keys that have a newer value elsewhere. Its large cases are lost index blocks, which cover a whole table.

## What the sweeps found

Each of these is fixed, and has a test.

- A repair gave up on a donor that had just served it (1 of 360 merges). Two requests met one outage and expired
  one tick apart, and counted as two timeouts. A request now counts only if no timeout has been counted since it
  was sent.
- A scrub reported blocks as unrepairable with every holder alive (2 of 360). It had joined a repair whose probes
  all preceded the holder's return. It now tries once more after a joined repair fails.
- A primary with a failed disk and only reads answered `TRYAGAIN` without end, because only writes and table jobs
  took a node out of service.
- With every disk full, 8 of 100 partitions stopped serving reads. A reclamation ended the full state during the
  pause after a failed preallocation, so entries used up the reserve and no fence could be stored.
- A node whose disk has no room for a second identity file could not start.
- A scrub skipped a table whose install the backup had prepared but did not yet know to be committed (1 of 4,096). The
  sweeps wait for equal checkpoints before they scrub.
- An idle backup kept an older checkpoint than its peers (0 to 5 of 720, by seed). The end of its assembler role
  had cancelled the fetch of a committed install, and nothing restarted it.

One wrong guess: the merge test first required each bad block to be sent once. A peer's request and the scrub can
find the same block at nearly the same time, and the second then fetches it again. The test compares sets.

## On the page cache model

`-full` passes its 21,499 cases in 340 s with 6 threads. These are new or larger:

| Sweep | Cases | Outcome |
| --- | --- | --- |
| 350 sectors, the log's catalog among them, as above, and under cached pages on a running or killed node | 8,400 | All repaired |
| One unreadable sector on each copy, in one folio | 64 | 60 repaired. 4 lose the one block that is bad everywhere |
| A failed fsync of a table or the log on two copies (`EIO` or `ENOSPC`, partial or unreadable), then a restart without a reboot | 1,280 | The devices hold every write, without a scrub. No node exits after `ENOSPC` |
| No descriptors on one to three nodes for up to 8 s | 120 | No exit and no damage |

They found that zeroed sectors passed for an older segment ([log-catalog.md](log-catalog.md)), and that an offline
inspection gave a short log its old generation. The sweep itself kept every case's cluster until its end, and took 86 GB.

## Real processes

Three nodes held one partition with default settings, on one shared virtual disk of the same machine, with the
fault layer on. Values were 8 KiB and incompressible. Each figure is from one run.

| Step | Result |
| --- | --- |
| Writes and reads up to 4.6 GB of tables, closed loop | Peak RSS 816 MiB on the primary, and 725 and 703 MiB on the backups |
| Restart after a kill, with 4.6 GB of tables and 283 MB of log | Healthy in 0.4 s. Each node had read 209-233 MB after 5 s (`rchar`) |
| Growth to 10.3 GB | Peak RSS 809 MiB. A full merge briefly doubled the tables on disk |
| Torn power cut. On each copy 2,500 bad table sectors, 1,000 of them also bad on a second copy, and 40 bad log sectors (11-14 entries), in all four modes | Healthy in 0.5 s with a cold page cache, no approval, 208 kB moved |
| `scrub` | 13.5 s for 7.5 million blocks, none unrepairable. 30.6 MB moved in all, for 30.7 MB of bad table sectors. Peak RSS 315 MiB |
| Verification | All 1,238,000 keys read back right in 41 s. A second scrub found nothing, and the three copies' tables had equal MD5 sums |

## Fuzzing

Each target ran for 10 minutes on one worker, and found no failing input. The run of `FuzzDecodeMessage` ended at
its time limit with the engine's `context deadline exceeded` instead of `PASS`.

| Target | Executions |
| --- | --- |
| `wal.FuzzReplay` | 0.9 million |
| `table.FuzzManifest`, `table.FuzzFileContent` | 2.4 and 1.2 million |
| `transfer.FuzzHandleMessage` | 1.7 million |
| `transport.FuzzReadFrame`, `transport.FuzzReadHello` | 4.2 and 4.5 million |
| `resp.FuzzParser`, `resp.FuzzConnection` | 1.8 and 1.3 million |
| `proto.FuzzDecodeMessage` | 1.9 million |
| `node.FuzzReplayHeaders`, `node.FuzzHandleRequests` | 1.5 and 2.2 million |

Decoding allocates in proportion to its input, but an empty struct takes one byte on the wire: 72 bytes for each
input byte in a `RequestBatch`, and 192 in a `FenceReply`.
