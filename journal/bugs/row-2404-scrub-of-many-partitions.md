# Row 2404: the scrub stopped a node with 24,000 copies

Found by an independent test of publicly reported failures of other stores.

**Symptom.** On three nodes with 24,000 partitions, almost every write failed from 30 s after the start.

**Cause.** Before each partition, the scrub searched the list of recovered partitions once for every copy, on the event loop. The archiver visited every stream after each job.

**Fix.** The list has a set. The sizes and the rate are computed again only after one step for every 512 copies. A finished job of the archiver offers its slot to the next 512 streams, and each tick to all.

**Test.** `TestScrubOfManyPartitionsExaminesFewInEachStep` counts the examined sizes. `TestFinishedJobsOfferTheirSlotsToFewStreamsInTurn` checks the archiver's bound.
