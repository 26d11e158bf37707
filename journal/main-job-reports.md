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

## The hour in 47e55000

Scenario hour, seed 1: 40 nodes, 4800 partitions of 9996 MB, 90000 writes/s. The records end 3401 s after the fault.
The generated tables are EMULATED, on disks of 4800 GB.

| Bare limits of the nodes | Lowest | Median | Highest |
| --- | --- | --- | --- |
| Round trip p50, ms | 1.02 | 1.29 | 1.98 |
| Round trip p99, ms | 1.55 | 2.6 | 6.78 |
| Write and sync of 4 KiB, ms | 0.09 | 0.12 | 0.19 |
| Direct writes, MB/s | 1219 | 2281 | 3162 |
| Direct reads, MB/s | 1378 | 2416 | 3323 |
| TCP in and out at once, MB/s | 188 | 311 | 415 |
| TCP out only, MB/s | 160 | 478 | 710 |

| Phase, in seconds from its event | Count | Limit | How it is counted | Half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Fault: partitions with 3 running copies are writable | 3450 | 0.00 | no member failed; the probes start within 0.2 s | 0.42 | 0.48 | 0.56 |
| Fault: partitions with 2 running copies are writable | 1262 | 0.41 | a lease and two writes | 0.49 | 0.56 | 0.61 |
| Fault: partitions with 1 running copies are writable | 88 | 1719 | the busiest source's bytes over its link | 827 | 2097 | 2376 |
| Fault: sources have finished their second copies | 2 | 1719 | the busiest source's bytes over its link | 849 | 2376 | 2376 |
| Partitions have three copies | 1350 | 1299 | all missing bytes over all links | 1523 | 2815 | 3396 |
| Targets have received 99% of their copies | 36 | 1299 | all missing bytes over all links | 3129 | 3291 | 3380 |

| Fault: sources have finished their second copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n27 | 2376 | 59 of 59 | 855 | 35 | 360 | 343 | 0.52 | 0.31 |
| n36 | 849 | 29 of 29 | 313 | 15 | 369 | 498 | 0.72 | 0.21 |

| Targets have received 99% of their copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n34 | 3380 |  | 360 | 41.3 | 106 | 311 | 0.49 | 0.30 |
| n8 | 3350 |  | 370 | 42.5 | 110 | 336 | 0.65 | 0.20 |
| n17 | 3309 |  | 360 | 33.8 | 109 | 229 | 0.51 | 0.30 |
| n4 | 3291 |  | 369 | 30 | 112 | 368 | 0.63 | 0.35 |
| n35 | 3129 |  | 408 | 32.5 | 130 | 282 | 0.64 | 0.23 |

| The median machine | Cores: server | All busy | Idle | Stolen | Link MB/s: out | In | Packets/s out | Disk busy, % | Disk MB/s: read | Written | Largest server, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 0.52 | 1.43 | 1.4 | 0.04 | 3.95 | 4.73 | 10032 | 21.7 | 47.5 | 17.4 | 712 |
| Beside a bare TCP copy of up to 110 MB/s | 0.50 | 1.95 | 0.85 | 0.13 | 114 | 115 | 10551 | 23.7 | 46.2 | 23.2 | 357 |
| Beside a bare TCP copy of up to 167 MB/s | 0.46 | 1.99 | 0.62 | 0.29 | 171 | 172 | 9771 | 23.1 | 44.9 | 18.7 | 533 |
| Beside a bare TCP copy of up to 250 MB/s | 0.41 | 2.08 | 0.43 | 0.43 | 239 | 234 | 9440 | 21.6 | 42.4 | 15.6 | 604 |
| Until 90%: Fault: sources have finished their second copies | 0.88 | 2.09 | 0.52 | 0.23 | 241 | 3.9 | 10225 | 31.3 | 246 | 11.5 | 2595 |
| Until 90%: Targets have received 99% of their copies | 0.87 | 2.06 | 0.66 | 0.20 | 111 | 128 | 8323 | 31 | 144 | 142 | 2813 |
| The leader before the fault | 0.48 | 1.04 | 1.74 | 0.01 | 0.69 | 1.42 | 2126 | 2.44 | 0.11 | 0.70 | 214 |
| The leader in the 15 s after it | 0.54 | 1.05 | 1.66 | 0.20 | 1.01 | 1.26 | 2047 | 3.6 | 0.12 | 0.77 | 223 |
| The loaders | 0.00 | 1.71 | 1.12 | 0.06 | 11.7 | 1.59 | 24634 | 0.01 | 0.01 | 0.02 | 0.00 |

| Writes, in ms, over each loader's intervals of 5 s. The limit is 2.68: two round trips and a sync | Successful a second | Median p50 | Median p99 | 90th percentile of the p99 | Highest p99 | Errors |
| --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 90022 | 26.1 | 71.7 | 98.3 | 99.8 |  |
| Beside a bare TCP copy of up to 110 MB/s | 89751 | 59.1 | 241 | 257 | 257 |  |
| Beside a bare TCP copy of up to 167 MB/s | 89330 | 113 | 453 | 520 | 520 |  |
| Beside a bare TCP copy of up to 250 MB/s | 89646 | 183 | 713 | 819 | 819 |  |
| Until 90%: Fault: sources have finished their second copies | 89550 | 114 | 268 | 342 | 557 | READONLY 1056518, TIMEOUT 552 |
| Until 90%: Targets have received 99% of their copies | 89678 | 112 | 264 | 338 | 594 | READONLY 1056524, TIMEOUT 552 |

| Seconds from the fault | Healthy; degraded; read-only; dead | Received MB/s of the median node | Highest sent | Estimate of status, s | Write p50 | p99 | Errors | Conditions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.00 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 26.1 | 71.7 |  |  |
| 145 | 3480; 1239; 81; 0 | 127 | 377 | 2582 | 113 | 260 | READONLY 222016, TIMEOUT 552 | partitions_degraded partitions_read_only rebuild_hindered |
| 290 | 3547; 1179; 74; 0 | 119 | 339 | 2390 | 139 | 336 | READONLY 145238 | partitions_degraded partitions_read_only rebuild_hindered |
| 435 | 3609; 1125; 66; 0 | 128 | 443 | 2038 | 121 | 346 | READONLY 121666 | partitions_degraded partitions_read_only rebuild_hindered |
| 580 | 3677; 1067; 56; 0 | 131 | 399 | 2301 | 112 | 257 | READONLY 101312 | partitions_degraded partitions_read_only rebuild_hindered |
| 725 | 3739; 1013; 48; 0 | 134 | 349 | 1746 | 112 | 246 | READONLY 84059 | partitions_degraded partitions_read_only rebuild_hindered |
| 870 | 3807; 952; 41; 0 | 136 | 307 | 2097 | 115 | 270 | READONLY 71476 | partitions_degraded partitions_read_only rebuild_hindered |
| 1015 | 3877; 885; 38; 0 | 138 | 423 | 1700 | 115 | 272 | READONLY 60904 | partitions_degraded partitions_read_only |
| 1160 | 3953; 812; 35; 0 | 142 | 378 | 1510 | 114 | 261 | READONLY 53556 | disk_space_low partitions_degraded partitions_read_only |
| 1305 | 4018; 751; 31; 0 | 129 | 359 | 1730 | 111 | 255 | READONLY 46723 | disk_space_low partitions_degraded partitions_read_only |
| 1450 | 4092; 682; 26; 0 | 133 | 390 | 1272 | 116 | 260 | READONLY 39399 | disk_space_low partitions_degraded partitions_read_only |
| 1595 | 4158; 619; 23; 0 | 129 | 444 | 1163 | 120 | 281 | READONLY 32222 | disk_space_low partitions_degraded partitions_read_only |
| 1740 | 4231; 549; 20; 0 | 126 | 455 | 1003 | 115 | 283 | READONLY 27217 | disk_space_low partitions_degraded partitions_read_only |
| 1885 | 4293; 493; 14; 0 | 124 | 429 | 912 | 111 | 261 | READONLY 21171 | disk_space_low partitions_degraded partitions_read_only |
| 2030 | 4351; 439; 10; 0 | 112 | 416 | 825 | 110 | 261 | READONLY 15020 | disk_space_low partitions_degraded partitions_read_only |
| 2175 | 4410; 384; 6; 0 | 114 | 446 | 725 | 110 | 262 | READONLY 9748 | disk_space_low partitions_degraded partitions_read_only |
| 2320 | 4463; 335; 2; 0 | 119 | 452 | 570 | 110 | 262 | READONLY 4376 | disk_space_low partitions_degraded partitions_read_only |
| 2465 | 4524; 276; 0; 0 | 118 | 405 | 627 | 112 | 276 | READONLY 421 | disk_space_low partitions_degraded |
| 2610 | 4584; 216; 0; 0 | 119 | 309 | 406 | 111 | 279 |  | disk_space_low partitions_degraded |
| 2755 | 4644; 156; 0; 0 | 109 | 361 | 481 | 105 | 259 |  | disk_space_low partitions_degraded |
| 2900 | 4692; 108; 0; 0 | 94.6 | 309 | 350 | 96.8 | 261 |  | disk_space_low partitions_degraded |
| 3045 | 4732; 68; 0; 0 | 81.9 | 333 | 236 | 89.6 | 246 |  | disk_space_low partitions_degraded |
| 3190 | 4768; 32; 0; 0 | 65.3 | 316 | 119 | 84 | 251 |  | disk_space_low partitions_degraded |
| 3335 | 4797; 3; 0; 0 | 0.00 | 213 | 48.4 | 76.8 | 229 |  | disk_space_low partitions_degraded rebuild_hindered |
| 3401 | 4800; 0; 0; 0 | 0.00 | 106 | 0.00 | 37.6 | 137 |  | disk_space_low |

Apart from the fault, 8 probes failed, and 122 others took over 1 s.
- Partition 202 at -38.6 s, for 2.5 s: TRYAGAIN request not applied: partition 202 on n26: the partition is overloaded: earlier writes await their commit
- Partition 1803 at -38.6 s, for 2.48 s: TRYAGAIN request not applied: partition 1803 on n26: the partition is overloaded: earlier writes await their commit
- Partition 3723 at -38.6 s, for 2.36 s: TRYAGAIN request not applied: partition 3723 on n26: the partition is overloaded: earlier writes await their commit
- Partition 2466 at -38.6 s, for 2.45 s: TRYAGAIN request not applied: partition 2466 on n26: the partition is overloaded: earlier writes await their commit

The history: exit code 0
Check passed: 3646304 operations on 167268 keys, with 2317336 acknowledged writes and 2 of unknown outcome.
0 lost writes, 0 violations, 0 unverified keys without a final read.

## Half of the racks in e2314da2, the fourth run

Scenario outage, seed 1: 40 nodes, 4800 partitions of 5.46 MB, 90000 writes/s. The records end 100 s after the fault.

| Bare limits of the nodes | Lowest | Median | Highest |
| --- | --- | --- | --- |
| Round trip p50, ms | 0.97 | 1.21 | 1.9 |
| Round trip p99, ms | 1.42 | 2.26 | 17.1 |
| Write and sync of 4 KiB, ms | 0.09 | 0.12 | 0.26 |
| Direct writes, MB/s | 795 | 2148 | 2909 |
| Direct reads, MB/s | 980 | 2400 | 3292 |
| TCP in and out at once, MB/s | 33.7 | 320 | 448 |
| TCP out only, MB/s | 59.1 | 516 | 716 |

| Phase, in seconds from its event | Count | Limit | How it is counted | Half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Fault: partitions with 3 running copies are writable | 449 | 0.00 | no member failed; the probes start within 0.2 s | 0.50 | 0.55 | 0.56 |
| Fault: partitions with 2 running copies are writable | 1801 | 0.41 | a lease and two writes | 0.50 | 0.56 | 0.59 |
| Fault: partitions with 1 running copies are writable | 2251 | 8.32 | the busiest source's bytes over its link | 10.4 | 13.5 | 23.2 |
| Fault: sources have finished their second copies | 20 | 8.32 | the busiest source's bytes over its link | 13.2 | 15 | 23.2 |
| Fault: partitions with 0 running copies are writable | 299 |  | they wait for a node | 40.8 | 41.1 | 50.4 |
| Return: partitions with 3 running copies are writable | 152 | 0.01 | two writes, without the start of the process | 0.68 | 0.79 | 0.92 |
| Return: partitions with 2 running copies are writable | 118 | 0.01 | two writes, without the start of the process | 0.93 | 1.09 | 1.09 |
| Return: partitions with 1 running copies are writable | 29 | 0.30 | the busiest source's bytes over its link | 9.91 | 10.2 | 10.4 |
| Return: sources have finished their second copies | 1 | 0.30 | the busiest source's bytes over its link | 10.4 | 10.4 | 10.4 |
| Partitions have three copies | 654 | 0.32 | all missing bytes over all links | 3.01 | 5.51 | 8.51 |
| Targets have received 99% of their copies | 36 | 0.32 | all missing bytes over all links | 5.51 | 7.51 | 8.01 |

| Fault: sources have finished their second copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n14 | 23.2 | 90 of 90 | 0.49 | 6.51 | 21.2 | 59.1 | 0.45 | 1.41 |
| n13 | 18.6 | 181 of 181 | 0.98 | 6.51 | 52.8 | 433 | 0.79 | 0.11 |
| n4 | 15 | 152 of 152 | 0.82 | 6.51 | 54.4 | 516 | 0.77 | 0.12 |
| n0 | 14.7 | 150 of 150 | 0.81 | 6.51 | 55 | 509 | 0.82 | 0.15 |
| n9 | 13.2 | 122 of 122 | 0.65 | 6.51 | 49.7 | 503 | 0.86 | 0.10 |

| Return: sources have finished their second copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n27 | 10.4 | 29 of 29 | 0.15 | 8.51 | 14.8 | 531 | 1.00 | 0.03 |

| Targets have received 99% of their copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n2 | 8.01 |  | 0.08 | 0.51 | 10.5 | 194 | 1.05 | 0.03 |
| n17 | 7.51 |  | 0.11 | 1.01 | 14.5 | 136 | 0.82 | 0.09 |
| n22 | 7.51 |  | 0.07 | 1.01 | 9.61 | 333 | 1.12 | 0.02 |
| n25 | 7.51 |  | 0.13 | 0.51 | 17.8 | 351 | 0.95 | 0.21 |
| n19 | 5.51 |  | 0.10 | 1.01 | 17.3 | 429 | 0.84 | 0.05 |

| The median machine | Cores: server | All busy | Idle | Stolen | Link MB/s: out | In | Packets/s out | Disk busy, % | Disk MB/s: read | Written | Largest server, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 0.65 | 1.89 | 0.93 | 0.07 | 8.62 | 9.16 | 16997 | 33.8 | 11.4 | 30.2 | 1262 |
| Until 90%: Fault: sources have finished their second copies | 0.82 | 1.98 | 0.82 | 0.12 | 42.5 | 49.9 | 11247 | 35.6 | 46.9 | 73.7 | 1273 |
| Until 90%: Return: sources have finished their second copies | 0.86 | 1.94 | 1.00 | 0.03 | 13.3 | 15.1 | 10552 | 41 | 236 | 42.9 | 642 |
| Until 90%: Targets have received 99% of their copies | 0.76 | 1.95 | 0.88 | 0.07 | 17 | 22.3 | 13469 | 32.3 | 22.7 | 44.3 | 1357 |
| The leader before the fault | 0.64 | 1.37 | 1.56 | 0.01 | 1.95 | 1.92 | 5175 | 13.6 | 0.49 | 6.52 | 185 |
| The leader in the 15 s after it | 0.56 | 1.1 | 1.84 | 0.03 | 3.65 | 1.38 | 5937 | 12.1 | 0.46 | 4.65 | 205 |
| The loaders | 0.00 | 1.77 | 0.99 | 0.17 | 11.7 | 2.15 | 22953 | 0.01 | 0.02 | 0.00 | 0.00 |

| Writes, in ms, over each loader's intervals of 2 s. The limit is 2.55: two round trips and a sync | Successful a second | Median p50 | Median p99 | 90th percentile of the p99 | Highest p99 | Errors |
| --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 89978 | 29.1 | 99.8 | 135 | 148 |  |
| Until 90%: Fault: sources have finished their second copies | 57224 | 50.4 | 272 | 573 | 602 | READONLY 373711, TIMEOUT 16504, UNAVAILABLE 81179 |
| Until 90%: Return: sources have finished their second copies | 89273 | 31.6 | 144 | 207 | 219 | READONLY 4312, UNAVAILABLE 1425 |
| Until 90%: Targets have received 99% of their copies | 89978 | 39.2 | 141 | 186 | 203 |  |

| Seconds from the fault | Healthy; degraded; read-only; dead | Received MB/s of the median node | Highest sent | Estimate of status, s | Write p50 | p99 | Errors | Conditions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.00 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 28.9 | 89.6 |  |  |
| 6 | 449; 1801; 2251; 299 | 0.00 | 0.18 | 738 | 26.1 | 248 | READONLY 251064, TIMEOUT 16504, UNAVAILABLE 34563 | node_down partitions_dead partitions_degraded partitions_read_only |
| 12 | 449; 3397; 655; 299 | 45.3 | 125 | 8.55 | 90.1 | 272 | READONLY 117613, UNAVAILABLE 34867 | node_down partitions_dead partitions_degraded partitions_read_only rebuild_hindered |
| 18 | 449; 4008; 44; 299 | 19.1 | 69.3 | 3.22 | 33.3 | 469 | READONLY 7622, UNAVAILABLE 35021 | node_down partitions_dead partitions_degraded partitions_read_only rebuild_hindered |
| 24 | 449; 4052; 0; 299 | 0.00 | 22.7 | 0.00 | 25.6 | 155 | READONLY 572, UNAVAILABLE 34749 | node_down partitions_dead partitions_degraded |
| 30 | 449; 4052; 0; 299 | 0.00 | 0.00 | 0.00 | 24.7 | 137 | UNAVAILABLE 35016 | node_down partitions_dead partitions_degraded |
| 36 | 449; 4052; 0; 299 | 0.00 | 0.00 | 0.00 | 25 | 130 | UNAVAILABLE 34899 | node_down partitions_dead partitions_degraded |
| 42 | 3725; 1046; 0; 29 | 0.00 | 0.00 | 0.00 | 25 | 110 | READONLY 104, UNAVAILABLE 24688 | mark_holders_missing node_down partitions_dead partitions_degraded |
| 48 | 4146; 625; 29; 0 | 0.00 | 0.03 | 470 | 31 | 144 | READONLY 3561 | node_down partitions_degraded partitions_read_only |
| 54 | 4146; 654; 0; 0 | 0.00 | 25.7 | 0.00 | 31 | 121 | READONLY 649 | node_down partitions_degraded |
| 60 | 4146; 654; 0; 0 | 0.00 | 0.00 | 0.00 | 28.7 | 101 |  | node_down partitions_degraded |
| 66 | 4736; 64; 0; 0 | 15.9 | 50.3 | 1.84 | 45.3 | 144 |  | node_down partitions_degraded |
| 72 | 4800; 0; 0; 0 | 0.00 | 29.2 | 0.00 | 34.8 | 106 |  | node_down |
| 78 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 34.6 | 118 |  | node_down |
| 84 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 36.4 | 121 |  | mark_holders_missing |
| 90 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 30.2 | 139 |  |  |
| 96 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 32.1 | 108 |  |  |
| 99.5 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 28.7 | 86 |  |  |

Apart from the fault, 0 probes failed, and 1 others took over 1 s.

The history: exit code 0
Check passed: 152253 operations on 28567 keys, with 82173 acknowledged writes and 123 of unknown outcome.
0 lost writes, 0 violations, 0 unverified keys without a final read.

## Half of the racks in 17a50cf2, the first run

Scenario outage, seed 1: 40 nodes, 4800 partitions of 5.46 MB, 90000 writes/s. The records end 100 s after the fault.

| Bare limits of the nodes | Lowest | Median | Highest |
| --- | --- | --- | --- |
| Round trip p50, ms | 0.95 | 1.24 | 4.39 |
| Round trip p99, ms | 1.35 | 2.31 | 30.5 |
| Write and sync of 4 KiB, ms | 0.09 | 0.11 | 0.18 |
| Direct writes, MB/s | 924 | 2188 | 2772 |
| Direct reads, MB/s | 771 | 2364 | 2976 |
| TCP in and out at once, MB/s | 77.3 | 310 | 423 |
| TCP out only, MB/s | 117 | 531 | 696 |

| Phase, in seconds from its event | Count | Limit | How it is counted | Half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Fault: partitions with 3 running copies are writable | 449 | 0.00 | no member failed; the probes start within 0.2 s | 0.52 | 0.55 | 0.56 |
| Fault: partitions with 2 running copies are writable | 1801 | 0.41 | a lease and two writes | 0.51 | 0.56 | 0.62 |
| Fault: partitions with 1 running copies are writable | 2251 | 4.26 | the busiest source's bytes over its link | 8.92 | 11 | 16.7 |
| Fault: sources have finished their second copies | 20 | 4.26 | the busiest source's bytes over its link | 11.2 | 12.7 | 16.7 |
| Fault: partitions with 0 running copies are writable | 299 |  | they wait for a node | 41 | 41.3 | 47.8 |
| Return: partitions with 3 running copies are writable | 152 | 0.01 | two writes, without the start of the process | 0.93 | 1.02 | 1.25 |
| Return: partitions with 2 running copies are writable | 118 | 0.01 | two writes, without the start of the process | 1.05 | 1.33 | 1.33 |
| Return: partitions with 1 running copies are writable | 29 | 0.26 | the busiest source's bytes over its link | 7.55 | 7.83 | 7.84 |
| Return: sources have finished their second copies | 1 | 0.26 | the busiest source's bytes over its link | 7.84 | 7.84 | 7.84 |
| Partitions have three copies | 654 | 0.33 | all missing bytes over all links | 2.51 | 6.01 | 11 |
| Targets have received 99% of their copies | 36 | 0.33 | all missing bytes over all links | 5.01 | 10.5 | 11 |

| Fault: sources have finished their second copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n14 | 16.7 | 90 of 90 | 0.50 | 6.01 | 30 | 380 | 0.43 | 1.52 |
| n10 | 16.5 | 91 of 91 | 0.49 | 6.51 | 29.6 | 117 | 0.97 | 0.54 |
| n3 | 12.7 | 121 of 121 | 0.66 | 8.01 | 51.9 | 541 | 1.28 | 0.07 |
| n13 | 12.4 | 181 of 181 | 0.98 | 6.51 | 79.6 | 504 | 0.90 | 0.27 |
| n9 | 11.2 | 122 of 122 | 0.65 | 6.01 | 58.4 | 554 | 1.25 | 0.10 |

| Return: sources have finished their second copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n27 | 7.84 | 29 of 29 | 0.15 | 6.01 | 19.6 | 599 | 1.17 | 0.03 |

| Targets have received 99% of their copies: the last, and the median | Seconds | Lone copies finished | GB | First 1% after, s | MB/s | Bare MB/s | Idle cores | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| n27 | 11 |  | 0.11 | 0.51 | 10.1 | 356 | 1.4 | 0.02 |
| n28 | 11 |  | 0.12 | 0.51 | 10.6 | 391 | 1.71 | 0.01 |
| n1 | 10.5 |  | 0.12 | 0.51 | 11.6 | 364 | 1.72 | 0.01 |
| n17 | 10.5 |  | 0.13 | 0.51 | 12.7 | 142 | 1.01 | 0.06 |
| n20 | 5.01 |  | 0.04 | 0.51 | 8.71 | 225 | 1.02 | 0.08 |

| The median machine | Cores: server | All busy | Idle | Stolen | Link MB/s: out | In | Packets/s out | Disk busy, % | Disk MB/s: read | Written | Largest server, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 0.51 | 1.57 | 1.23 | 0.04 | 7.37 | 8.21 | 11970 | 20.7 | 8.12 | 20.8 | 923 |
| Until 90%: Fault: sources have finished their second copies | 0.71 | 1.73 | 1.09 | 0.12 | 48 | 59.6 | 8357 | 28.6 | 47.8 | 74.8 | 924 |
| Until 90%: Return: sources have finished their second copies | 0.81 | 1.77 | 1.17 | 0.03 | 23.1 | 15.7 | 10527 | 41 | 139 | 32.5 | 597 |
| Until 90%: Targets have received 99% of their copies | 0.61 | 1.76 | 1.13 | 0.03 | 15.1 | 17.4 | 11610 | 22.5 | 18.2 | 34.1 | 1026 |
| The leader before the fault | 0.33 | 0.59 | 2.14 | 0.01 | 0.63 | 1.41 | 2144 | 2.61 | 0.12 | 0.72 | 187 |
| The leader in the 15 s after it | 0.46 | 0.86 | 2.09 | 0.01 | 2.39 | 1.15 | 4176 | 6.08 | 0.29 | 2.56 | 202 |
| The loaders | 0.00 | 1.75 | 1.01 | 0.15 | 11.7 | 2.16 | 22795 | 0.00 | 0.00 | 0.00 | 0.00 |

| Writes, in ms, over each loader's intervals of 2 s. The limit is 2.59: two round trips and a sync | Successful a second | Median p50 | Median p99 | 90th percentile of the p99 | Highest p99 | Errors |
| --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 89997 | 27.6 | 109 | 129 | 138 |  |
| Until 90%: Fault: sources have finished their second copies | 53881 | 59.6 | 414 | 807 | 815 | READONLY 357798, TIMEOUT 17808, UNAVAILABLE 69065 |
| Until 90%: Return: sources have finished their second copies | 88934 | 27 | 127 | 264 | 287 | READONLY 3471, UNAVAILABLE 1966 |
| Until 90%: Targets have received 99% of their copies | 89920 | 29.1 | 157 | 199 | 210 |  |

| Seconds from the fault | Healthy; degraded; read-only; dead | Received MB/s of the median node | Highest sent | Estimate of status, s | Write p50 | p99 | Errors | Conditions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.00 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 28.4 | 106 |  |  |
| 6 | 449; 1801; 2251; 299 | 0.01 | 1.98 | 170 | 35.8 | 180 | READONLY 249990, TIMEOUT 17808, UNAVAILABLE 34196 | node_down partitions_dead partitions_degraded partitions_read_only |
| 12 | 449; 3960; 92; 299 | 67.3 | 164 | 1.91 | 153 | 758 | READONLY 107808, UNAVAILABLE 34869 | node_down partitions_dead partitions_degraded partitions_read_only rebuild_hindered |
| 18 | 449; 4052; 0; 299 | 0.00 | 29.9 | 0.00 | 26.2 | 440 | READONLY 1035, UNAVAILABLE 35020 | node_down partitions_dead partitions_degraded |
| 24 | 449; 4052; 0; 299 | 0.00 | 0.00 | 0.00 | 21.5 | 105 | UNAVAILABLE 34747 | node_down partitions_dead partitions_degraded |
| 30 | 449; 4052; 0; 299 | 0.00 | 0.00 | 0.00 | 21.9 | 85 | UNAVAILABLE 35002 | node_down partitions_dead partitions_degraded |
| 36 | 449; 4052; 0; 299 | 0.00 | 0.00 | 0.00 | 20.7 | 89.1 | UNAVAILABLE 34909 | node_down partitions_dead partitions_degraded |
| 42 | 3322; 1449; 0; 29 | 0.00 | 0.00 | 0.00 | 21.6 | 74.2 | READONLY 165, UNAVAILABLE 25237 | mark_holders_missing node_down partitions_dead partitions_degraded |
| 48 | 4146; 641; 13; 0 | 0.00 | 18.6 | 4.68 | 26.8 | 123 | READONLY 3306 | node_down partitions_degraded partitions_read_only |
| 54 | 4146; 654; 0; 0 | 0.00 | 7.09 | 0.00 | 25.9 | 172 |  | node_down partitions_degraded |
| 60 | 4146; 654; 0; 0 | 0.00 | 0.00 | 0.00 | 24.8 | 168 |  | node_down partitions_degraded |
| 66 | 4733; 67; 0; 0 | 14.8 | 60.2 | 0.75 | 30.5 | 157 |  | node_down partitions_degraded |
| 72 | 4800; 0; 0; 0 | 0.00 | 24.6 | 0.00 | 27.1 | 137 |  | node_down |
| 78 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 26.6 | 82.4 |  | node_down |
| 84 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 30.2 | 151 |  | mark_holders_missing |
| 90 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 26.5 | 103 |  |  |
| 96 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 26.2 | 106 |  |  |
| 99.5 | 4800; 0; 0; 0 | 0.00 | 0.00 | 0.00 | 25 | 86 |  |  |

Apart from the fault, 0 probes failed, and 6 others took over 1 s.

The history:
Check passed: 152254 operations on 28577 keys, with 81650 acknowledged writes and 129 of unknown outcome.
0 lost writes, 0 violations, 0 unverified keys without a final read.
