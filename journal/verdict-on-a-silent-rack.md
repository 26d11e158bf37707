# The verdict on a silent rack

## Problem

A silent node was tolerated for four times the recent lateness of the second-latest node. The second of 400 noisy hosts is later than the second of 40, so the
verdict on frozen racks took 1.16 s on 400 machines, with a lease of 0.4 s.

## Options

| Option | Effect |
| --- | --- |
| A quantile for every node | The same time at any size, but a host's first long pause gets a false verdict that the extreme had prevented. Not built |
| Each node's own lateness | The last partitions of a failed rack wait for its noisiest node. Not built |
| **Count the silent nodes** | Chosen |

A few late nodes explain the silence of a few. If a whole rack of three or more hosts is silent, its nodes get the tolerance of the cluster's median node. Otherwise each of n silent nodes gets
that of the (n/2)th latest, or its own if that is greater. Up to five silent nodes outside such a rack keep the former rule. An overload makes the median late too, so it keeps its tolerance.
Peers that still hear a node, and the leader's own lateness, still count. No tolerance has grown.

In the simulation, a twentieth of the nodes pauses for 250 ms every 3 s, and another node once for 600 ms. Neither rule gives a false verdict.

| Seconds until the verdict on all, in steps of 0.05 | Before | After |
| --- | --- | --- |
| One rack, or half of the nodes of each rack, of 120 or 400 nodes | 1.05 to 1.1 | 0.4 |

It has not run on separate machines. The cost: a node whose first long pause coincides with the failure of many others is declared down with them. One failed node among noisy
hosts is found no sooner than before. The rule takes 100 lines.
