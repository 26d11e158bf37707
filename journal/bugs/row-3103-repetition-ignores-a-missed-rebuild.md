# Row 3103: a repeated rebuild cannot use the log of a missed rebuild

**Found by** an independent test of the rebuilds. A forced rebuild heard only a node that had missed a proven one. The other eight returned before any approval. The repetition had no proof,
`--force` took their copies for foreign, and the approvals lost 550 of 600 writes.

**Cause.** A repetition fetched and proved only the epoch that the forced rebuild had replaced, so a later epoch of the same log counted as a contradiction.

**Fix.** It proves the highest epoch below the forced one that continues that log without another forced rebuild, and inserts its leaderships like missed elections.

**Test.** `TestRepeatedRebuildProvesTheLogOfAMissedRebuild`.

**Cost.** None.
