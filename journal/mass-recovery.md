# Mass recovery

The first whole version (tag `baseline`, 9eb5feb) needed about 10 s for 400 local nodes, against a floor of 0.5 s.
`bench/outage.yaml`, alternately on 32 idle cores:

| Version | Time to writable, s |
| --- | --- |
| `baseline` | 11.56, 8.48, 10.47 |
| 402f270 | 3.31, 3.45, 2.87 (floor 0.45-0.57) |
| c9cade7, measured separately | 3.47, 3.44, 2.18 |

Stage medians at 402f270 were: fence 455-876 ms, seal 85-216, assemble 375-511, open 205-236, routing and retry
227-286. The gain came from one commit, 76b8812, whose parts were not measured separately:

- at most two Raft proposals in flight, and no decode on the leader;
- per-node lists of changed records;
- third copies deferred during a mass recovery;
- paced group commits (`sync_rate`);
- lower CPU priority for local nodes above 64: with scheduler autogroups the leader got one share among 400.

A later profile showed polled `status` scans taking about 40% of the leader's loop. c9cade7 counts
incrementally, and by then completion waited for two more syncs for correctness. The net change is within the range.

Small clusters never had the problem: at `baseline`, `drill power-event` with 40 nodes took 0.833, 0.795 and
0.789 s, of which 0.6 s is the gaps between waves, with a per-partition p99 of 0.213, 0.185 and 0.181 s.

Growth is still worse than linear on one machine: 0.2 s at 40 nodes, 3.4 s at 400, and about 23 s at 1,000 (one run).
