# A store's error counts as damage (rows 602 and 618)

**Symptom.** A proxy answered reads with its own 404. `archive verify --remove-damaged` deleted 27 of 34 intact objects.

**Cause.** The S3 client turns any 404 into `NoSuchKey`, and a listed object that was not found counted as damaged.

**Invariant.** Only a successful listing shows that an object is absent or truncated, and only content that was read shows that it is corrupt.

| The audit also found | Now |
| --- | --- |
| A 416 or a short reply counted as truncation | A listing must agree |
| A 200 reply to a range was read from offset 0, and failed its digest | An error |
| A proxy's page with status 200 was an empty listing, or a stored upload | An error |
| One reply that was damaged in transit deleted the object | Two reads |
| A mount that vanished for the reads and returned for the deletion | An error |
| Repeated EIO deleted a file, and let an approval delete a block that the archived table might have | No deletion |

**Rejected.** Trusting a 404 with an XML body: a caching proxy repeats those. Treating repeated EIO as a failure of the whole store: one bad sector would then
make a recovery's report give up every archived write of the partition. So readers still avoid such a file, as they do a bad sector of a node.

**Cost.** One more request for each object that is really absent.

**Row 618.** The client runs `credential_process` under a lock and without a context. The lookup now runs in the background, and a request waits for 30 s.
Its result is kept, so a slower process still serves a node. Commands make 15 attempts instead of 2. Nodes keep 2, since they repeat each job themselves.
