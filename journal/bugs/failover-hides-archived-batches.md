# A failover hides archived writes

**Found by** an independent test of the operator's tools, on real processes. The primary lost power, and the other copies a second later. `restore` exited with 0 and no gap, and 1,007 writes that had
been archived 10 s earlier read nil.

**Cause.** A new server first copies its predecessor's batches into a segment, up to its own checkpoint. A reader took a segment of a later
server as proof that no earlier server's batch leads further, and skipped those batches.

**Fix.** The reader skips only the servers below the ballot of the segment's last entry, which cannot have a later one.
The same reader applied a segment's next batch number to every run of its ballot, and now applies it only to the run that wrote it.

**Tests.** `TestFailoverHidesNoArchivedBatch`, `TestSegmentHidesNoBatchOfAnotherRunAtItsBallot`. **Cost.** After a failover, a reader also lists the former server's batches until a segment has an entry of the new ballot.
