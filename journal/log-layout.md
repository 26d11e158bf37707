# Log layout and recovery

**Problem.** A bad sector in the last frame looks like a torn write. If recovery drops that frame, it may
drop an acknowledged write; if it keeps it as damage, an ordinary power cut needs an approval. The second
copy of the headers settles this, but it must cost no extra fsync, and no single sector (a file header
included) may hide other sectors.

**Choice.** Every sector describes itself and its frame, for 60 of 4,096 bytes. Frames grow from the
start of a segment and the header copies from its end, so one fsync covers both. The copy mirrors the
frame's table sector by sector, so a merge is a copy of one sector and needs no resynchronization. What a
file header would hold is in the file name.

Rejected on paper, not measured:

- *Per-record checksums in a byte stream.* A bad sector destroys the lengths that locate the next record,
  and the end of a recycled segment needs a salt. Sector checksums give the same damage granularity,
  because a disk damages whole sectors.
- *A separate file for the copies.* Two fsyncs per step.
- *A new segment at each start, whose first LSN overrides a torn tail.* Each restart would consume the
  reserve of a full disk, and a crash during start-up could void prepared records. Erasing the torn
  sectors in place needs no override rule.
- *Stopping the scan after some number of invalid sectors.* A power cut can persist only the late sectors
  of a large frame. They would be left unerased, and a run of bad sectors would pass for the end.

**What counts as proof.** The first draft reported an unidentified loss when any later frame existed. But
frame k+1 is written in the same step as copy k, so one bad sector in frame k and an honest power cut
would have cost the whole node. Each sector now records the prepared LSN instead. Below it a missing frame
is a loss; above it the frame is dropped. Dropping a prepared frame then takes the loss of a tail frame and
its copy, which the fault model counts as a lying disk.

**Failed fsync.** Linux marks the pages clean, so a restarted process reads a frame that no later fsync
will write. The failed step is therefore overwritten with zeros. Rewriting the tail at each start was
rejected, because it rewrites sectors that may hold synced data. The zeros proved insufficient: see [log-catalog.md](log-catalog.md).

**Measurements.** `BenchmarkCommit`, thousands of records/s, three alternating runs on a shared machine
(load average up to 5), each variant changed alone:

| Variant | 1 record per step | 100 | 5,000 |
| --- | --- | --- | --- |
| As built | 5.0, 6.1, 6.1 | 396, 515, 477 | 2,032, 1,849, 2,881 |
| No recycling: every segment is zero-filled | 6.4, 5.2, 8.1 | 551, 433, 495 | 1,502, 1,174, 780 |
| Zero-filling with 2 MiB writes, not 64 KiB | 5.7, 5.4, 4.1 | 281, 344, 229 | 975, 1,698, 1,178 |

Recycling makes no measurable difference to small batches, which barely reach a reclamation in these runs,
and gains about 1.9 times (medians) where bandwidth is the limit. Larger zero-filling writes made the
*later* commits slower. The likely cause, not confirmed, is that they leave large folios in the page cache.

Replaying 247 MiB takes about 100 ms. Of the CPU samples, 24% are system calls, 22% are clearing and
filling the frame buffers, 12% are decoding and 4% are checksums. The scan reads through one 128 KiB
buffer and copies out only the valid bytes, so padding and spares take no memory.
