# The width of the placement

## Problem

A partition with one copy refuses writes, and only that copy's node can send the second. When a tenth of 400 nodes is late, about 40 nodes hold all
such copies. The goal is 5 minutes at 10 Gbit/s, which allows a source about 35 partitions of 10 GB.

## Options

`go test ./internal/meta/placement -run '^$' -bench PlacementWidth -benchtime 1x` places 48,000 partitions on 400 nodes in 20 racks, and takes the mean of 200 random sets of 40 late nodes.
At every width about 1,260 partitions keep one copy, and 46 to 49 none. There are 8,192 slot groups, so 62 is the widest placement.

| Copysets of a node | 12 | 21 | 31 | 41 | 62 |
| --- | --- | --- | --- | --- | --- |
| Nodes with a lone copy | 40 | 67 | 94 | 119 | 162 |
| Lone copies on the node with the most | 60 | 42 | 34 | 31 | 23 |
| Modelled seconds until all have two copies | 614 | | 393 | 297 | 260 |
| Peers of a node | 23 | 40 | 57 | 74 | 105 |
| Fatal triples | 1,600 | 2,800 | 4,133 | 5,466 | 8,190 |
| Chance that four destroyed nodes include one | 0.06% | 0.11% | 0.16% | 0.21% | 0.31% |
| Chance that the late nodes include one | 81% | 94% | 99% | 100% | 100% |

The times are one outage each, of `salvor rebuild model --nodes 400 --racks 20 --partitions 48000 --lost 40 --scattered --write-rate 900000` with `copysetsPerNode` changed.
That model places partitions, not slot groups.

More peers mean more handshakes in a recovery, and smaller batches. `salvor drill power-event --nodes 96 --racks 8 --partitions 4096 --tls --seed 1` waited 4.2 s from
the last wave until every partition was writable at width 12, and 6.7 s at 31. That is one run each on five saturated cores, which overstates the cost on separate machines, and
a timeout ended the second during its history check. [An earlier comparison](peer-sets.md) of 64 nodes found 66% more packets for each write with random placement.

## Choice

The width stays 12, which misses the goal by a factor of two. The narrowest that meets it in the model is 41. Against it:

- A loss of data from four destroyed nodes becomes 3.4 times as likely, although each loss is smaller by as much.
- The only measurement shows a slower recovery of all partitions, for a gain to one in forty.
- Only `bootstrap` uses the width, so no existing cluster would gain.

**Not measured:** the recovery and the write latency of 400 nodes at width 41. If they equal those at 12, only the first reason remains, and 41 is worth it for new clusters.
