# A half-closed client's write replaced a newer one

**Found by** an independent test of the fix for [row 101](row-101-closed-pipeline-write.md).

**Symptom.** A client sent 1,100 `GET`s and a 300 kB `SET` to a node that was cut off, and closed its sending side. When the cut ended 1.3 s later, the `SET` replaced a newer value.

**Cause.** An acknowledged reply counted as evidence of a connected client, but a half-closed socket acknowledges too. Also, a write's wait
counted from when it was parsed, so a pipeline that advanced slowly ignored even a FIN that had arrived.

**Fix.** The node reads ahead whenever it has the memory, whatever is acknowledged. A connection that does not wait for input checks its TCP state every 50 ms,
and a write's wait counts from the close at the latest. Once input has waited 0.4 s in the receive buffer, that check also reads ahead, without delaying
a write, and leaves a quarter of the memory to stalled pipelines.

On real processes, 400 `SET ... GET`s, a `SET` and 1 MB of `GET`s, then a half-close, replaced a value written 1 s later in 5 of 7 runs without the last step, and in 0 of 4 with it.

**An attempt that lost.** Reading every backlog ahead also passed that case. But a loader that half-closes after 27 MB then finished sending at once, and
only 55,000 to 60,000 of its 200,000 writes ran. With the 0.4 s all of them run, as before.

**Tests.** `TestAcknowledgedRepliesHideNoHalfClose`, `TestAdvancingPipelineOfHalfClosedClientStartsNoLateWrite`, `TestAdvancingPipelineHidesNoHalfClose`,
`TestWaitOfAWriteCountsFromAnEarlierHalfClose`.

**Cost.** One timer for each active connection in 50 ms, and two system calls if it is busy. Late writes with 16 KiB unread behind them wait 0.1 s for each 0.25 s of evidence.
A loader that half-closes over 0.5 s before its last write starts gets `TRYAGAIN` for the rest, which can include the 32 MiB that were read ahead.
`valkey-cli --pipe` took 1.67 to 2.00 s for 200,000 writes, against 1.64 to 1.77 s, in four alternating runs on a busy machine.

## Without memory to read ahead

A FIN stays hidden behind more input than the node may read ahead. No node with bounded
memory can see it:

1. Let the node hold at most M bytes of a connection's input, its receive buffer included. A write W waits at the head of that input.
2. Clients A and B both send W and M + 1 further bytes. A then half-closes, and B stays connected.
3. The last byte does not fit, and TCP sends no FIN before it. Both acknowledge replies and probe the window, so their packets are the same.
4. The node therefore treats both alike. If it starts W, it breaks the bound for A. If it refuses W, a failover fails the writes of every large load, and
   so does any delay of 0.5 s. If it waits, nothing ever frees the memory.

A smaller gap remains. While input leaves the receive buffer within 0.4 s, the time that it spent in the client's send buffer is not counted.

**Fix.** The node refuses W: no late write starts behind a full receive buffer until a read-ahead has reached the end of the input.
`redis-cli --pipe` then sent 200,000 writes (200 MB) while another node was paused for 2 s. In three runs 0, 69,712 and 0 got `TRYAGAIN`, and none without the change.
For that cost the fix was once reverted. An independent test of the stated limits then replaced 49 or 50 of 50 newer values in every round, with a send buffer of 100 MB, so it was restored.
That test now replaces none. `TestHalfCloseWithoutMemoryToReadAhead`, `TestLateWriteIsRefusedWithoutMemoryToReadAhead` and two mutants cover it.
