# The dark-site drill

## Problem

The mass-recovery benchmark restarts empty nodes together. In a real outage machines boot at different times, some never return, disks are damaged, and
clients resend their refused writes. No drill measured these together, or compared two releases on them.

## Decisions

- **The schedule, seed and approval policy are fixed**, so that releases compare. `TestDarkSiteScheduleIsFixed` pins the late and the lost nodes.
  `--binary` runs another release's servers under the same driver.
- **A partition's time counts from the later of the needed copy's start and the metadata quorum.** From the return of the power it would measure the
  schedule: the last partition with two copies is writable at 20.5 s, while the median partition's own time is 1.2 s.
- **Resends are queued by partition.** A dead or read-only partition gets one probe each 200 ms, so that its backlog does not use the rate of the others.
- **The policy scrubs and approves again.** The first version ended without a scrub. On 56ceeca it then failed with one `DAMAGED` key that no report
  had named before the last approval.
- **Preloaded keys are outside the checked history.** The check covers the load's 200,000 keys. The scrubs verify the other keys' blocks, but no client
  reads them back.

## Wrong estimate

The drill was developed with partitions of 1 MB and 8,000 operations/s, and the full size was estimated at five minutes. It takes almost ten. The first
full run, of 56ceeca, finished every step, but an external timeout of 520 s ended it in the history check, so it has no verdict and no report.
The baseline is therefore one run of each version, with the same scenario and a longer external timeout. Three alternating runs of each exist only [at a smaller scale](#three-alternating-runs).

| Part, s | 56ceeca | ca94655 |
| --- | --- | --- |
| Preload of 26 million values through the client | 258 | 254 |
| Fill, checkpoint and load before the outage | 48 | 46 |
| Outage and injection of bad sectors | 84 | 87 |
| `power_return` | 107 | 112 |
| Second scrub, read-back and check of about 12.7 million operations | 78 | 85 |

The run of 56ceeca waited 588 CPU-seconds for the virtual machine's host, and that of ca94655 waited 174. Each used about 8,500.

## Baseline

[Earlier figures](earlier-figures.md#the-dark-site-without-remote-marks) has the results. The stages:

| p50; p99, s | 56ceeca | ca94655 |
| --- | --- | --- |
| Log replay | 0.43; 0.65 | 0.55; 0.96 |
| Registration, with the wait for a metadata leader | 5.74; 17.0 | 5.99; 17.0 |
| Fence | 0.03; 0.06 | 0.04; 0.30 |
| Seal | 0.17; 0.19 | 0.10; 0.12 |
| Assemble | 0.09; 0.19 | 0.08; 0.23 |
| Open | 0.09; 0.15 | 0.15; 0.16 |
| Routing update and retry | 0.08; 0.22 | 0.16; 0.28 |

- The 44 s of the partitions with one copy match the interval from the metadata quorum to the late nodes' start. They probably measure the schedule,
  and not the rate of copying.
- The last write of the backlog waits for the last assembly, which ends at 78 s, 8 s after approvals begin.
- Scrubs raise the write p99 about 20-fold, and the rebuild 6-fold. Neither was profiled.
- The five reports of 56ceeca said "likely loses nothing", and no write was lost. Two reports of ca94655 said "loses minutes"; two writes were reported
  as certainly lost, and two were lost. The cause of the difference was not established. The seed does not fix which records a bad log sector holds.
- The last fence on ca94655 ended at 92.5 s, just before the third copies were complete, against 70.3 s on 56ceeca. Its cause is unknown.

## Bottlenecks

`bench/dark-site-small.yaml` has the drill's shape on 15 nodes, with 1 GB and no bad sectors. Its late nodes start at 24 s, and the decommission is at 30 s. Its figures are from
five cores of a busy machine, with tmpfs. Each row below is one change by itself.

| Symptom | Cause | Change | Gain |
| --- | --- | --- | --- |
| Five approvals | No remote marks by default | None: marks are now on | 5 to 0 in the small scenario |
| With marks, one copy was writable after 31 s | Not the late nodes, as guessed above, but the old primary's isolation timeout | [Holder pings](holder-pings.md) | 31 to 8.5 s |
| A write p99 of 400 to 800 ms when the late nodes return | Each was a learner of 60 partitions with a window of 256 KiB each: 0.6 s of its link, ahead of the writes of the partitions that it had joined | The window starts at 8 KiB, and grows only while its round trip does not | The phase's p99 fell from 189 to 33 ms. The catch-up took no longer than the 1 s between two samples |
| A p99 of 700 to 900 ms when a scrub starts | Every node read at full speed, and the latency limit needed 2 s to fall | Beside live writes it starts at 4 MiB/s, and doubles each second | 692 and 178 to 102 and 55 ms; 8 and 13 to 10 and 12 s |
| The rebuild ran at 65 MB/s on 39 links of 25 | The delays of its first second put most latency limits at 4 MiB/s, from which they rose by 3% in 250 ms | From its minimum, the limit rises by 25% | 8.6 and 15.0 to 9.2 and 8.8 s for 282 MB, which two runs do not establish |
| No write succeeds on overloaded disks | [The log's backlog](write-admission.md#the-backlog-of-a-slow-log) | A limit for each node | 0 to 40 of 45 possible writes/s |
| A slow zone delays every write | It counted as an overload | [Slow domains](node-health.md#a-slow-rack-or-zone) | 408 to 25 ms |

**What no change can remove.**

- A lone copy with a bad log sector lacks acknowledged entries. It waits for a late node, or needs an approval. In a run with 42 nodes and bad sectors, 14 partitions were dead until the late nodes started, some
  of them without any copy, and one needed an approval. So the *maximum* for one copy stays at the schedule's 44 s.
  The log mirrors only a record's identifiers, so no reachable disk has that value, and the archive, which would supply it, is off in the drill. `TestBadLogSectorOfALoneSurvivorDelaysOnlyItsOwnPartition` shows
  that the node's other partitions do not wait. A damaged entry that a later write has overwritten could be skipped, but replicas, receipts and the archive would then need a lost entry without an approval. That was not built.
- Three copies cannot precede the decommission at 70 s, unless the late nodes' copies are rebuilt too. Only the 20 s after it can shrink.
- A second copy is surplus if both absent nodes return. That run deleted 16 such copies, about 130 MB, or 7% of the bytes missed. Waiting is the only way not to move them.

**What still bounds the rebuild.** Two of the three lost nodes are in one zone, whose 12 other nodes receive two thirds of the bytes: 3.5 s at their links' rate. The latency limit holds them at a fifth to a half of that,
and rightly, since 42 nodes share the processors: below 16 MB/s a request has 16 KiB, and costs about 0.6 ms. Requests of 64 KiB gave 6.9 and 9.4 s in the small rebuild, at p99s of 35 and 84 ms, which decides nothing.

## 42 nodes on an idle machine

One run with all of the above, partitions of 4 MB in values of 16 KiB, an outage of 25 s and no bad sectors. The schedule and the load are those of the drill.

| Measure | Result | Goal |
| --- | --- | --- |
| Approvals | 0 | Met |
| One copy: p50; maximum | 9.6; 12.1 s | Met: half of 44 s |
| Three copies | 90.4 s, 20 s after the decommission | Missed |
| Bytes moved over missed | 1.31. Twenty second copies were surplus | Missed. Another scaled pair of runs, on a busy machine, had 1.30, and 1.16 for 56ceeca |
| Goodput with the backlog | 19,648 of 20,000/s | Met. In the small scenario, a backlog of 30,000 writes instead of 3,500 changed no recovery time by over 0.7 s |
| Write p99: before; without the late nodes; with them; rebuild; scrub | 43; 106; 110; 627; 643 ms | Missed. The second has four times the writes, and the first writes after each opening |

- The first 3 s of the rebuild have a p99 of 550 to 700 ms, although only 15 MB/s move. The cause is unknown. The suspects are the new connections, and the creation of files on the one shared file system.
- That stall left some nodes with a capacity below 1 MB/s for the 20 s for which two agreeing measurements are held, so the last 33 MB took 9 s. Both measurements were mostly live traffic, and so had to agree.
  The hold of such a result now starts at 2 s and doubles. The cause is inferred from the budgets and the duration, and the drill has not run since.
- The scrubs of all nodes share one disk, which they saturate within one doubling.

## Three alternating runs

The scenario is `internal/tools/drill/scenarios/dark-site.yaml` with `keys: 100000`, `timeout: 1m`, `preload: {partition_size: 2MB, sigma: 0.5, value_size: 16384}`, a first sleep of 5 s,
and an outage `duration` of 20 s, which the injection of bad sectors extends to 29 to 34 s. It ends with 5.4 GB of tables, and takes 198 to 235 s.
The driver of 830f8027 ran `salvor drill SCENARIO --binary FILE --json` for both programs, alternately, on an otherwise idle machine with 32 cores and one disk.
For 56ceeca the scenario also had that release's defaults, `settings: {sync_rate: 1000, cache_size: 64MiB}`. 830f8027 had its defaults for 42 local nodes, among them remote marks. The scenario is `bench/dark-site-scaled.yaml`.

| Runs 1; 2; 3 | 56ceeca | 830f8027 |
| --- | --- | --- |
| History check | Passed; passed; passed | Passed; passed; passed |
| Two copies: own time, p50, s | 0.92; 0.89; 0.92 | 0.95; 0.87; 0.85 |
| p99 | 0.98; 0.94; 0.97 | 1.01; 0.96; 0.94 |
| The last, from the return of the power | 20.3; 20.1; 20.2 | 20.5; 20.2; 20.2 |
| Partitions with one copy | 45; 45; 45 | 55; 55; 55 |
| Own time, p50, s | 43.5; 43.3; 43.3 | 9.0; 8.9; 8.9 |
| Maximum | 43.9; 43.6; 43.6 | 43.8; 43.5; 43.7 |
| Approvals | 5; 5; 5 | 2; 2; 1 |
| Writes lost, which equals those reported as certainly lost | 0; 1; 3 | 2; 2; 1 |
| Reported upper bound | 8,740; 6,486; 6,316 | 2; 2; 1 |
| Backlog, thousands of writes | 963; 886; 895 | 917; 897; 895 |
| Until 90% of it is acknowledged, s | 36.5; 33.0; 33.5 | 35.0; 33.5; 34.6 |
| All of it | 75.6; 75.6; 74.9 | 74.5; 76.0; 73.9 |
| Three copies, s | 90.5; 90.3; 88.2 | 88.5; 89.0; 87.1 |
| Moved, MB | 733; 718; 721 | 810; 822; 811 |
| Missed, MB | 586; 575; 578 | 591; 597; 596 |
| Write p99 before the outage, ms | 77; 40; 42 | 1,237; 41; 42 |
| Boot | 623; 590; 631 | 1,212; 1,090; 1,303 |
| Without the late nodes | 92; 39; 58 | 167; 61; 62 |
| With the late nodes | 78; 68; 80 | 88; 85; 84 |
| Rebuild | 553; 261; 243 | 506; 516; 465 |
| First scrub | 700; 848; 963 | 541; 733; 709 |
| Second scrub | 877; 1,720; 840 | 741; 594; 557 |
| CPU time of the whole run, s | 3,278; 2,741; 2,906 | 3,461; 3,350; 3,543 |
| Wait for the host's cores, s | 844; 14; 33 | 461; 17; 60 |

- With bad sectors, approvals do not reach 0, and the maximum for one copy stays at the schedule's 44 s.
- The time to three copies and the backlog's drain did not change beyond their ranges.
- Worse: the bytes moved, the CPU time (by 19%), and the write p99 during the boot, with the late nodes, and in two pairs during the rebuild. None was profiled. Surplus second copies probably explain the bytes.
- The programs have different counts of partitions with one copy under one schedule. Their initial placements probably differ, which was not verified.

**The boot's p99 is no stall of writable partitions.** The metadata quorum forms at 17.8 s, so that phase has 2 s of traffic, all of it while partitions open. One run of 5ca4d110 at a fifth of the rate, data and bandwidth, on a busy machine,
had a p99 of 1.6 s there. In its history, the 25,518 writes sent after their partition's first acknowledgement had a p99 of 37 ms, resends included. All 636 writes above 0.7 s were sent before it.
A lone witness that marks can prove waits 2 s for the other members, and its route makes clients wait meanwhile. Without marks such a partition is unproven, so its writes are refused, and refusals have no latency.
