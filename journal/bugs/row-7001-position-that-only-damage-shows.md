# Row 7001: a position that only damage shows

Archive schedule 100438 fails at e2314da2 with "garbage collection removed decree 28 of partition 0". A non-author read its trace,
with the archive's head and the monitor's lists added to it. **The oracle is wrong, and the product is right.**

| Time (s) | Event | Head of partition 0 |
| --- | --- | --- |
| 3.80 | A batch stores the decrees through 24 | 24 |
| 4.80 | The upload of the next batch reports a failure. `startBatch` then returns before `acceptChunk`, so the node counts nothing of it as archived | 24 |
| 5.23 | That batch arrives, with the decrees 25 to 28 | 28 |
| 5.40 | The segment through 24 is stored. It names the batch after the failed one as the next, so a reader skips the failed one | 24 |
| 6.40 | The node starts to delete the first two batches, whose entries the intact segment has. The store delays the request | 24 |
| 6.42 | The store loses the segment. A reader falls back to all batches, the failed one too | 28 |
| 6.47 | The deletion takes effect | None |

The retained positions around the deletion:

| Store | Before | After |
| --- | --- | --- |
| As it is | 18, 24, 28 | None |
| With the lost segment put back | 18, 24 | 18, 24 |

`watchRetainedPositions` takes its list before the deletion from the damaged store, and excuses a position that the undamaged store has
after it. That excuses 18 and 24. The undamaged store did not have 28 before the deletion either, so the comparison blames the deletion
for the difference between the two stores. The deletion removed no object with the decrees 25 to 28, and was right when it started.
A lost object may leave a gap, as the guarantees say.

**The correction**, which is tried and not committed: keep in `before` only the positions that the undamaged store has too. Without damage that is the
same check. With it, the schedule runs to its end and passes every other check, and the head is 53 at 9.15 s. It ran for this seed only, and not with the
mutants of the garbage collection.

**Not examined.** The head moved from 28 back to 24 at 5.40 s without any damage. No promise forbids that, since no `archive sync` had covered those decrees.
Whether a restore or a recovery that has read 28 in that interval ends cleanly has no test.
