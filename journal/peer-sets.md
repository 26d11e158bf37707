# Bounded peer sets against random placement

Each node belongs to 12 triples. The alternative, `random-placement`, gives each partition its own. Its code was on a tag that was
not kept, and is not in the history.
The first five rows are computed from `placement.Place` for 400 nodes, 8 racks and 48,000 partitions. The rest
are one run each of `bench/throughput.sh 100 12000 2 25000 6`.

| | Bounded | Random |
| --- | --- | --- |
| Distinct triples | 1,600 | 47,838 |
| Chance that three random failed nodes kill a partition | 0.015% | 0.45% |
| Dead partitions when they do | 30 | 1 |
| Dead partitions for four racks in eight, median (range) | 3,420 (2,850-3,870) | 3,428 (3,321-3,564) |
| Peers of a node, which are its rebuild sources | 20-24 | 288-321 |
| TCP sockets on the machine | 5,235 | 14,553 |
| Writes per CPU-second | 2,278 | 2,221 |
| p99 | 72 ms | 138 ms |

`bench/placement.sh` (64 nodes, 20 disturbed cores, alternately) adds batch size and rebuild speed:

| | Bounded | Random |
| --- | --- | --- |
| Loopback packets for each write | 2.95, 2.97, 2.87 | 4.87, 4.98, 4.90 |
| Writes per CPU-second | 5,090, 5,108, 5,733 | 4,673, 4,300, 4,583 |
| Seconds to replace one node at 100 kB/s for each node | 11.5, 13.3, 13.4 | 4.0, 4.0, 4.2 |

Placement does not change the expected number of dead partitions. Random placement replaces one node three times
sooner, because every node is a source. That advantage ends in a mass outage, where every survivor is a source under
either placement. Bounded sets stay for 30 times rarer outages from three failures, 40% fewer packets and fewer connections.
