# Reports of the main job

The output of `fleet report` for the runs of [The main job at full density](main-job-at-full-density.md). Each is one run on 48 VMs of three cores, whose traffic passes through tunnels on those cores.

## The hour in e2314da2

Scenario hour, seed 1: 40 nodes, 4800 partitions of 9996 MB, 90000 writes/s. The records end 840 s after the fault.
The generated tables are EMULATED, on disks of 4800 GB.

| Bare limits of the nodes | Lowest | Median | Highest |
| --- | --- | --- | --- |
| Round trip p50, ms | 1.15 | 1.51 | 4.7 |
| Round trip p99, ms | 1.84 | 3.55 | 16.9 |
| Write and sync of 4 KiB, ms | 0.10 | 0.13 | 0.19 |
| Direct writes, MB/s | 1051 | 2088 | 2755 |
| Direct reads, MB/s | 1223 | 2119 | 2967 |
| TCP in and out at once, MB/s | 114 | 294 | 429 |
| TCP out only, MB/s | 175 | 482 | 650 |

| Phase, in seconds from its event | Count | Limit | How it is counted | Half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Fault: partitions with 3 running copies are writable | 3450 | 0.00 | no member failed; the probes start within 0.2 s | 0.46 | 0.52 | 0.57 |
| Fault: partitions with 2 running copies are writable | 1262 | 0.41 | a lease and two writes | 0.57 | 0.60 | 0.64 |
| Fault: partitions with 1 running copies are writable | 88 | 1536 | the busiest source's bytes over its link | unfinished | unfinished | unfinished |
| Fault: sources have finished their second copies | 2 | 1536 | the busiest source's bytes over its link | unfinished | unfinished | unfinished; EXTRAPOLATED 7367 |
| Partitions have three copies | 1350 | 1375 | all missing bytes over all links | unfinished | unfinished | unfinished; EXTRAPOLATED 7367 |
| Targets have received 99% of their copies | 36 | 1375 | all missing bytes over all links | unfinished | unfinished | unfinished; EXTRAPOLATED 7367 |

| Fault: sources have finished their second copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n27 | unfinished | 4 of 59 | 67.3 | 12.5 | 80.1 | 384 | 0.37 | 0.31 |
| n36 | unfinished | 10 of 29 | 101 | 11.3 | 120 | 487 | 0.61 | 0.22 |

| Targets have received 99% of their copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n0 | unfinished |  | 102 | 13.8 | 122 | 263 | 0.43 | 0.34 |
| n1 | unfinished |  | 71.2 | 17.5 | 84.7 | 349 | 0.41 | 0.63 |
| n10 | unfinished |  | 83.1 | 18.8 | 99 | 148 | 0.49 | 0.36 |
| n11 | unfinished |  | 109 | 15 | 130 | 351 | 0.57 | 0.34 |
| n27 | unfinished |  | 98.2 | 13.8 | 117 | 254 | 0.37 | 0.31 |

| The median machine | Cores: server | All busy | Idle | Stolen | Link MB/s: out | In | Packets/s out | Disk busy, % | Disk MB/s: read | Written | Largest server, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 0.69 | 1.82 | 0.95 | 0.13 | 4.59 | 5.49 | 12725 | 34.8 | 48.8 | 23.6 | 762 |
| Beside a bare TCP copy of up to 110 MB/s | 0.54 | 1.97 | 0.72 | 0.22 | 114 | 115 | 10881 | 28.1 | 45.6 | 19.6 | 399 |
| Beside a bare TCP copy of up to 167 MB/s | 0.48 | 2.03 | 0.55 | 0.34 | 171 | 172 | 9888 | 25.4 | 44.7 | 17.2 | 500 |
| Beside a bare TCP copy of up to 250 MB/s | 0.42 | 2.08 | 0.42 | 0.44 | 222 | 214 | 8789 | 22.3 | 38.4 | 15 | 599 |
| Until 90%: Fault: sources have finished their second copies | 0.91 | 2.13 | 0.37 | 0.22 | 83.5 | 121 | 4532 | 29.2 | 103 | 127 | 2534 |
| Until 90%: Targets have received 99% of their copies | 0.96 | 2.16 | 0.50 | 0.26 | 127 | 124 | 8404 | 34 | 156 | 138 | 2817 |
| The leader before the fault | 0.84 | 1.56 | 1.04 | 0.26 | 1.81 | 1.71 | 3919 | 14.6 | 0.20 | 3.87 | 291 |
| The leader in the 15 s after it | 0.85 | 1.5 | 1.21 | 0.23 | 1.87 | 1.42 | 3090 | 10.8 | 0.22 | 2.88 | 328 |
| The loaders | 0.00 | 1.7 | 1.1 | 0.16 | 11.6 | 1.44 | 23684 | 0.07 | 0.09 | 0.01 | 0.00 |

| Writes, in ms, over each loader's intervals of 5 s. The limit is 3.16: two round trips and a sync | Successful a second | Median p50 | Median p99 | 90th percentile of the p99 | Highest p99 | Errors |
| --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 90009 | 39.2 | 131 | 175 | 185 |  |
| Beside a bare TCP copy of up to 110 MB/s | 89645 | 86.5 | 319 | 528 | 528 |  |
| Beside a bare TCP copy of up to 167 MB/s | 89802 | 133 | 461 | 565 | 565 |  |
| Beside a bare TCP copy of up to 250 MB/s | 89387 | 190 | 457 | 569 | 569 |  |
| Until 90%: Fault: sources have finished their second copies | 88717 | 143 | 334 | 416 | 1499 | READONLY 1065086, TIMEOUT 538 |
| Until 90%: Targets have received 99% of their copies | 88717 | 143 | 334 | 416 | 1499 | READONLY 1065086, TIMEOUT 538 |

| Seconds from the fault | Healthy; degraded; read-only; dead | Received MB/s of the median node | Highest sent | Estimate of status, s | Write p50 | p99 | Errors | Conditions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.00 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 39.2 | 131 |  |  |
| 40 | 3450; 1262; 88; 0 | 105 | 184 | 4451 | 141 | 319 | READONLY 67976, TIMEOUT 538 | partitions_degraded partitions_read_only rebuild_hindered |
| 80 | 3450; 1262; 88; 0 | 124 | 235 | 4409 | 145 | 367 | READONLY 67974 | partitions_degraded partitions_read_only rebuild_hindered |
| 120 | 3457; 1256; 87; 0 | 127 | 229 | 4004 | 138 | 299 | READONLY 65686 | partitions_degraded partitions_read_only rebuild_hindered |
| 160 | 3474; 1239; 87; 0 | 122 | 237 | 3902 | 145 | 352 | READONLY 64213 | partitions_degraded partitions_read_only rebuild_hindered |
| 200 | 3496; 1218; 86; 0 | 119 | 223 | 4354 | 152 | 358 | READONLY 61177 | partitions_degraded partitions_read_only rebuild_hindered |
| 240 | 3509; 1206; 85; 0 | 99.7 | 203 | 4303 | 170 | 356 | READONLY 61208 | partitions_degraded partitions_read_only rebuild_hindered |
| 280 | 3523; 1192; 85; 0 | 106 | 202 | 4237 | 168 | 383 | READONLY 57706 | partitions_degraded partitions_read_only rebuild_hindered |
| 320 | 3540; 1176; 84; 0 | 107 | 208 | 4189 | 175 | 367 | READONLY 53729 | partitions_degraded partitions_read_only rebuild_hindered |
| 360 | 3557; 1160; 83; 0 | 112 | 209 | 4064 | 174 | 434 | READONLY 52445 | partitions_degraded partitions_read_only rebuild_hindered |
| 400 | 3577; 1140; 83; 0 | 113 | 213 | 4089 | 147 | 367 | READONLY 51589 | partitions_degraded partitions_read_only rebuild_hindered |
| 440 | 3597; 1122; 81; 0 | 122 | 236 | 4060 | 141 | 344 | READONLY 49269 | partitions_degraded partitions_read_only rebuild_hindered |
| 480 | 3611; 1109; 80; 0 | 125 | 230 | 3930 | 142 | 328 | READONLY 45696 | partitions_degraded partitions_read_only rebuild_hindered |
| 520 | 3626; 1094; 80; 0 | 123 | 227 | 4014 | 142 | 317 | READONLY 45391 | partitions_degraded partitions_read_only rebuild_hindered |
| 560 | 3642; 1079; 79; 0 | 125 | 244 | 3932 | 137 | 299 | READONLY 44618 | partitions_degraded partitions_read_only rebuild_hindered |
| 600 | 3662; 1060; 78; 0 | 118 | 256 | 3751 | 143 | 311 | READONLY 43314 | partitions_degraded partitions_read_only rebuild_hindered |
| 640 | 3674; 1049; 77; 0 | 124 | 284 | 3560 | 139 | 305 | READONLY 41156 | partitions_degraded partitions_read_only rebuild_hindered |
| 680 | 3695; 1028; 77; 0 | 121 | 291 | 3547 | 134 | 287 | READONLY 39644 | partitions_degraded partitions_read_only rebuild_hindered |
| 720 | 3719; 1006; 75; 0 | 121 | 223 | 3533 | 133 | 301 | READONLY 38657 | partitions_degraded partitions_read_only rebuild_hindered |
| 760 | 3727; 998; 75; 0 | 123 | 285 | 3526 | 139 | 311 | READONLY 37934 | partitions_degraded partitions_read_only rebuild_hindered |
| 800 | 3750; 975; 75; 0 | 122 | 236 | 3515 | 138 | 319 | READONLY 37928 | partitions_degraded partitions_read_only rebuild_hindered |
| 840 | 3771; 954; 75; 0 | 122 | 254 | 3505 | 141 | 324 | READONLY 37776 | partitions_degraded partitions_read_only rebuild_hindered |

Apart from the fault, 52 probes failed, and 224 others took over 1 s.
- Partition 3724 at 564.6 s, for 2.28 s: UNKNOWN the write may have been applied: partition 3724 on n13: no response before the timeout
- Partition 2366 at 564.7 s, for 2.28 s: UNKNOWN the write may have been applied: partition 2366 on n13: no response before the timeout
- Partition 4455 at 564.7 s, for 2.28 s: UNKNOWN the write may have been applied: partition 4455 on n20: no response before the timeout
- Partition 3364 at 564.7 s, for 2.27 s: UNKNOWN the write may have been applied: partition 3364 on n20: no response before the timeout

The history: exit code 0
Check passed: 1015958 operations on 98134 keys, with 616440 acknowledged writes and 2 of unknown outcome.
0 lost writes, 0 violations, 0 unverified keys without a final read.
