# Writes time out on 400 machines without a fault (row 152)

**Found by** the run on separate machines (`separate-machines.md`): 12,000 of 21 million writes timed out. They peaked 11 s into the load, and none followed the recovery.

**Not reproduced.** On one busy machine, 60 nodes with 7,200 partitions and TLS took 20,000 writes/s from ten clients, from their start on. In three
runs of 500,000 writes on tmpfs, none failed, and the slowest took 0.73 s.

**Likely cause.** The tunnels between those machines delay the first packet between two of them by up to seconds, as a later run found
([performance](../earlier-figures.md#outages-on-separate-machines)). Thirty clients and 400 nodes make 12,000 such pairs, besides those between the nodes. That fits
timeouts that end by themselves, but it was not tested, and loopback has no such delay.

There is no fix and no test. A check needs those machines.
