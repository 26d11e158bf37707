# Row 3502: the fix of row 169 refused a part of some bulk loads without a fault

Found by an independent test of that fix.

**Symptom.** One `redis-cli --pipe` of 500 values of 100 kB and then a million of 40 bytes got `TRYAGAIN` for about a fifth of them. 3dd9de4 refused none.

**Cause.** Input that waits 0.4 s, behind more than the node may read ahead, can hide a close, so its writes are refused. Here it waited for two reasons. The node had taken all 50 MB of large values, and read small commands only as fast as those ended.
And the fast first part had grown the receive buffer to many megabytes.

**Fix.** A connection stops reading at 8 MiB of unanswered commands. Its receive buffer is fixed at 256 KiB if the round trip is at most 2 ms. The rule of row 169 is unchanged.

| With syncs of 2 ms, on a busy machine | Runs with errors |
| --- | --- |
| Before | 2 of 2 |
| Only the fixed buffer | 2 of 2 |
| Only the 8 MiB | 2 of 4 |
| Both | 0 of 4 |

**Tests.** `TestReceiveBufferOfANearbyClientIsFixed` and `TestPipelineStopsReadingAtItsLimitOfUnansweredBytes`. The script `half-close-behind-full-buffer` still passes.

**Cost.** One pipeline of 100 kB values ran at 2,021, 1,651 and 1,618 `SET`s a second, against 2,151, 1,858 and 1,600 before, in alternating runs on a busy machine. A more distant client keeps its growing buffer, and can still meet the refusal.
So can any pipeline with over 32 MiB to run that stalls for 0.4 s, as [row 169](row-169-half-closed-pipeline-write.md) shows to be unavoidable.
`TestStalledPipelineOfAConnectedClientWithoutMemoryToReadAhead` is the expected failure.
