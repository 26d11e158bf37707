# Where the time goes: e2314da2 on 400 machines

**One run**, with TLS and default settings: 400 VMs of three cores, 48,000 partitions and 900,000 skewed writes/s. **Each partition had 5 MB, not 10 GB.**
[The main job at full density](main-job-at-full-density.md) has the large partitions. The harness was a set of scripts outside the repository, which `bench/fleet` succeeds.

The nodes of 20 of the 40 racks were frozen, and later killed. 160 of them started again after 80 s, and the other 40 after 155 s. In between, `replace_after=5s` released the third copies.
A recorded history of 1.2 million operations passed its check, and no partition needed an approval.

## The hardware

The hosts are noisy, and a tunnel on each VM's own cores carries its traffic. These are medians of 40 VMs of that type, measured in a separate run.

| Round trip, p50; p99 | Sync of 4 KiB | Direct writes | TCP, in and out at once |
| --- | --- | --- | --- |
| 1.6 ms; 7 ms | 0.32 ms | 2.3 GB/s | 330 MB/s |

## Phases

Times are seconds from the event that starts the phase. The last column is the same scenario on 40 machines.

| Phase | Limit | How the limit is counted | 50% | 90% | Last | Cause of the tail | 40 machines: 50%; last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Writable with two live copies (18,665 partitions) | 0.45 | One lease, two commits | 2.35 | 2.6 | 3.7 | Waiting for the leader: 1.16 s for its verdict, then 480 MB of messages | 0.53; 0.62 |
| Writable with three live copies (5,435) | 0 | No member failed | 1.8 | 2.4 | 3.2 | Waiting for a frozen mark holder | 0.53; 0.57 |
| A source has finished its second copies (194 sources, 18,371 copies, 94 GB) | 3.8 | The busiest source's bytes over its link, without the 5 s of `replace_lone_after` | 53 | 59 | Over 80 | Three were unfinished when the nodes returned. The host took two cores from one; the other two were not traced | 13; 16 |
| A restarted node is ready (160) | About 0.2 | A process start, one read of the log | 0.82 | 1.05 | 1.7 | Replay of the log | 0.74; 1.1 |
| Writable with two returned copies (2,134) | About 0.3 | | 1.6 | 1.8 | 2.3 | Probably the slowest replays | 0.94; 1.2 |
| A returned source has finished its second copies (18 sources, 574 copies) | 0.9 | As above, without 7 s of timers | 22 | 36 | 39 | Each sent about 12 MB/s, probably because of the pacing | 12; 12.5 |
| Third copies (7,200, 38 GB) | 0.3 | All bytes over all links | 8 | 16 | 41 | Not traced | 4; 11 |

One write needs two round trips and a sync, or 3.5 ms. The median load generator saw a p50 of 67 ms and a p99 of 340 ms, and the worst a p99 of 1,278 ms. On 40 machines the first two were 48 and 125 ms.

## What the machines did

| Median node | Cores: server | Tunnel and kernel | Idle | Link, of 330 MB/s | Disk busy |
| --- | --- | --- | --- | --- | --- |
| Before the outage | 0.5 | 1.2 | 1.0 | 8 | 57% |
| During the second copies | 0.47 | 1.1 | 1.2 | 13 | 30% |

The longest phase took 14 times its limit for the median source, with 4% of the link in use and more idle CPU time than before the outage. The machines were waiting, so the remedy is
in how copies are admitted and paced, not in cheaper work. Load is not the limit either. At twice the rate the write p50 was 145 ms. At four times, 2.9 million writes/s succeeded,
and it was the load generators that were saturated.
