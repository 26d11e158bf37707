# A commit waited for two whole spare segments

**Found by** CI, in two lanes of one run: the drill of large writes on slow disks got 198 acknowledged writes in 20 s, and required 400. Another lane of that run also failed with slow syncs.

**Cause.** A trace of the syncs showed one commit of 5 s although a spare had been ready after 0.6 s. A commit that found no spare needed the allocation mutex, which `Preallocate` held until
it had written both spares, each of up to 8 MiB. The writes that waited meanwhile made the next spares larger. This was most of [row 441](../write-admission.md) on disks.

**Fix.** A waiting commit publishes its size. The spare in progress ends as soon as it holds all pending records, and the preallocation yields the mutex.

**Measured** with the drill's scenario on a busy machine, in acknowledged writes per second, where the disks can log 45. The latency is added to each disk operation.

| Latency | First 10 s, before | After | Next 20 s, before | After |
| --- | --- | --- | --- | --- |
| 0 | 5, 8, 8, 9 | 29, 30, 31 | 42, 43, 44, 44 | 39, 40, 41 |
| 50 ms | 2, 6, 12 | 15, 27, 28 | 39, 42, 43 | 36, 37, 39 |
| 200 ms | 0, 0, 0 | 1, 1, 6 | 13, 16, 16 | 21, 22, 23 |

The last row has CI's symptom before the fix. Its first 10 s remain known issue 441.

**Tests.** `TestCommitCreatesNoLargerSegmentThanItNeeds`, `TestWaitingCommitEndsThePreallocation`, `TestPowerCutWhileASpareIsShortenedLosesNothing`, and two mutants. The drill no longer excuses
any gap after its first 10 s. It runs on tmpfs, so that its simulated disk is the only one. `TestLargeTimedOutWritesDoNotStarveLaterOnes` requires 16 writes instead of 1; 30 seeds give 20 to 46.

Under the race detector on starved cores, one run of the drill passed its load and then left 66 final reads unfinished after 10 s of retries. Unless a partition is dead, they now get the scenario's timeout.

**Cost.** An overloaded log has smaller segments, and about 8% less throughput in the steady state of the table's first two rows.
