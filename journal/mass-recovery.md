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

Growth is still worse than linear on one machine: 0.2 s at 40 nodes, 3.4 s at 400, and 23 and 31 s at 1,000.

## Open: the drill fails at 1,000 nodes

`drill bench/outage.yaml --nodes 1000 --partitions 120000`, seed 3853858632, on 5ea5c57. Fence (p50 9.3 s) and assemble
(10.1 s) take two thirds of the 30.8 s; both wait for node syncs. Every partition was healthy at 31.2 s. Then
`wait: healthy` probed all 120,000 partitions, and timed out after 2 min with 96,693 unacknowledged. The load's goodput
in that phase was 2,903 of 10,000 operations/s, with a million timeouts. The history passed. An earlier run was
interrupted in the same step.

The guess, not yet profiled: the probes' retries keep the nodes past their peak, where goodput falls, as in the
overloaded throughput runs. The run used 72 CPU-minutes in the kernel and 51 in user space. The step and its timeout
are unchanged; the candidate fix is to refuse work that cannot finish before its deadline.
