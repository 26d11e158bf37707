# A crash loop hid a restored member (row 500)

**Found by** an independent tester's reading of the handshake, and confirmed on real processes.

**Symptom.** A member is restored without `--restored`, and starts 80 times while its peers are down. It then met a peer that knew of the lost run, and
the two formed a quorum. After 3 starts, or with the fix, the member finds its disk stale and waits for the third.

**Cause.** A disk keeps its last 64 runs, and must accept a peer's record of an older one, since that peer may only have been off. Every start evicted a run.

**Fix.** A run stays marked until its first handshake, which saves that before it sends the run. The next start replaces a marked run, which no peer can have recorded.
[Row 501](row-501-crash-loop-with-outdated-peer.md) is what remained.

**Tests.** `TestRestoredDiskIsDetectedAfterACrashLoop`, and `TestIntactDiskStaysValidAfterACrashLoop` against a false detection.

**Cost.** One more write of `raft/state` for each start, and an optional field in it. An earlier program drops the field, which keeps the run.
