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
The baseline is therefore one run of each version, with the same scenario and a longer external timeout. Three alternating runs of each remain to be done.

| Part, s | 56ceeca | ca94655 |
| --- | --- | --- |
| Preload of 26 million values through the client | 258 | 254 |
| Fill, checkpoint and load before the outage | 48 | 46 |
| Outage and injection of bad sectors | 84 | 87 |
| `power_return` | 107 | 112 |
| Second scrub, read-back and check of about 12.7 million operations | 78 | 85 |

The run of 56ceeca waited 588 CPU-seconds for the virtual machine's host, and that of ca94655 waited 174. Each used about 8,500.

## Baseline

[Performance](../docs/performance.md#dark-site) has the figures. The stages:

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
