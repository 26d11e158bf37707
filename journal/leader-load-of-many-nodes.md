# The metadata leader's load with 960 nodes

**Problem.** `bench/hosts.py PROGRAM 120` starts 960 nodes with 48,000 partitions on 32 cores. At 5ca4d110 no `status` was answered for two minutes. In a profile of a second attempt, on a busy machine,
handshakes with the members and the routes that followed them took a sixth of the CPU time. 96 nodes had started in 0.8 s.

**Roofline.** An idle node takes 1.9% of a core, of which two fifths are the Go scheduler's wake-ups. So 960 take 18 cores, and send the leader 9,600 heartbeats a second.
Anything that the leader does for each node, at a cost that grows with the nodes or the partitions, exceeds the rest.

| Cause | Cost with 960 nodes, modelled | Change |
| --- | --- | --- |
| Each node's router took a leader that was silent for 650 ms for lost, and dialled all three members every 250 ms, or every 20 ms in its first 5 s | 11,500 handshakes a second or more, which keep the leader silent | A router without requests keeps its stream for 2.5 s, and spreads its attempts over 4 ms for each node. One that only subscribes ahead counts as such at once |
| Each subscription encoded all routes on the leader's loop | 960 times 48,000 routes at each election | One encoding serves until a route changes |
| After each change of its mark holders, a node was searched for better ones at every heartbeat, and 40 times in the first half minute | A search took about 0.4 ms with 96 nodes: 15 s of the loop | Searches are 1 ms apart for each node of the cluster, and 5 ms once the node has all its holders |

The changes were not timed one by one. Their cost: an idle node notices a frozen leader's routes to be stale 2.5 s later, or within 250 ms of its next request. With 960 nodes, one that found too few holders looks again after 1 s.

With them the leader answered, but with the default lease and one disk the cluster was still not healthy after 50 s. It had one election, and 376 times a node was declared down, while a sample showed only ten busy cores.
The disk was a wrong guess: on tmpfs, 23,010 partitions were dead after 45 s.

**With a lease of 1.5 s** the cluster is healthy in 10 s, and [recovers from a power cut](earlier-figures.md#960-nodes-on-120-hosts). 5ca4d110 was not run with that lease, so this shows no gain of the changes above.
Two pairs on [400 nodes](outage-with-marks.md#a-profile-of-the-whole-machine) are their only timing.

**Open.**

- The default lease. Nodes were declared down after silences of 33 to 265 ms, below the lease. The probable rule is that heartbeats stop counting after five renewals that the node has not received, which is 0.5 s with that lease.
  Both failed runs had the alarm that n1 sends heartbeats but no evidence. It is among the first holders of the metadata log, so its assignments may queue behind entries and snapshots on its one thread. Neither was verified.
- Each change of a route goes to every node. Decoding and applying them was 17% of the CPU time in that failed run. Idle routers could take fewer, merged updates.
- Without failures the leader wrote 19 to 46 MB/s, against 0.5 MB/s with 96 nodes. That was not profiled. Snapshots for the holders are the suspect.
