# Runs on separate machines

Virtual machines with real power loss (unsynced writes dropped), the fault layer off, and shared memory cleared before
each restart. Their traffic passes through user-space tunnels that use the machines' own cores, and processors differ
by up to a factor of two, so latencies are far above a real network's. Each is one run.

## Power loss and network cuts, 15 nodes (10985b8)

Three members and 15 one-core nodes, 1,800 partitions, 20,000 operations/s for 90 s. Nine nodes and the leader were cut
off and lost power (180 partitions dead); then came a two-way cut, a one-way cut, and a power loss of every machine,
members included, which returned in two waves. Everything recovered without an approval. The history of 1,881,009
operations passed, with no unverified key.

The median write took 33 to 45 ms. That led to pacing the group commits: unpaced, a node syncs as fast as it can at any
load. On these machines pacing did not lower it, because the tunnels' cost is per packet.

## The power event, 40 and 400 nodes (c9cade7, TLS on)

Twenty-one of 40 racks lost power under skewed writes, and restarted together with a cold page cache. A separate client
wrote to every partition each 20 ms. Time to writable was 1.23 s at 40 nodes and 3.20 s at 400.

At 40 two-core nodes the busiest were at 100% CPU, so the 400 got three cores each. There the nodes had registered
between 0.9 and 2.3 s after their start, and the 99th percentile of partitions was writable at 2.5 s. So the time is
mostly the start of the nodes, and not the leader. The stages were not recorded on these machines.

Before the outage about 4,000 of 900,000 writes a second timed out, through a few of the 30 clients. After the recovery
none did. The cause was not found.

## The power event again (e420841, TLS on)

The figures are in `earlier-figures.md`. At 400 nodes the leader opened all 25,710 partitions within 1.1 s, from 0.9 s
after the restart, and the last client write followed a second later. Timeouts before the outage fell to 12,000 in all.
They peaked 11 s into the load and then declined, and none followed the recovery. That fits the tunnels' delay on first
contact between two machines, which was not tested.

## Rebuild, 40 nodes (4757d2b, TLS on)

Links capped at 100 Mbit/s, 44 GB of tables, 8,000 operations/s, deadline 4 min. Ten nodes lost power for good (11.2 GB
missing, 510 partitions with one copy), and an eleventh 95 s into the rebuild. Every partition was writable after 94 s
and healthy after 208 s; 12.7 GB moved. The history passed, and a scrub of 12.3 million blocks was clean.

The controller stayed near its floor: about 75 MB/s in all, a fifth of the links. The median of the per-second write
p99 was 32 ms paused, 54 ms until the second failure and 36 ms after it. `rebuild model` predicts 43 s for the first
failure alone. The deadline held; the latency budget, the use of spare bandwidth and the model did not.


## Rebuild, 40 nodes, the second controller (TLS on)

Two-core nodes in eight racks, links capped at 100 Mbit/s, 38 GB of tables, 8,000 operations/s, deadline 4 min. Every
history passed. The p99 is the median of the per-second values.

| Version | Lost | Missing and moved | Seconds | p99 in ms, paused and rebuilding | Limiting node | Modelled |
| --- | --- | --- | --- | --- | --- | --- |
| 02ec7ae | 5 of 40 | 4.7 and 4.7 GB | 40 | 23.0 and 28.8 | 5.9 MB/s | 17 s |
| Before the jitter rule | 10 of 35, and one after 45 s | 10.9 and 12.3 GB | 186 | 18.9 and 30.8 | 3.6 MB/s | |
| With the jitter rule (e420841) | 10 of 40, and one after 45 s | 9.4 and 10.6 GB | 105 | 17.6 and 26.9 | 5.6 MB/s | 36 s for the first failure |

In the second run the last nodes copied at about their floor for 40 s in an almost idle cluster. The probable cause was that
jitter counted as queues, each of which reset the gain. The threshold now follows the jitter without a rebuild, and 10 s at the
floor starts a probe. The third run also had more surviving nodes, so it does not isolate that change.

The median write rose from 7 to 12 ms in all three, with links at most half full. The tunnels' CPU cost for each byte is the
likely reason, and the model has no such mechanism. The latency budget, the use of spare bandwidth and the model still miss.
