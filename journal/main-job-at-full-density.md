# The main job at full density

## Questions for separate machines

The largest partitions that had been rebuilt on separate machines had 1.5 GB, and the hour was only modelled. One machine cannot answer these, since its nodes share one disk and have no link:

1. Forty nodes of 3.6 TB lose four for good. How long do the lone copies refuse writes, and how long until three copies? Which resource is busy meanwhile?
2. How much of the rise of the write p99 is the cost of the bytes themselves, which a bare TCP copy shows?
3. Do emulated tables give the same rate and latency as real ones?
4. What do the changes of cluster version 6 gain there, and in the outage of half of the racks?

Forty machines are the smallest cluster that loses a tenth of its nodes and still has lone copies on several sources.
