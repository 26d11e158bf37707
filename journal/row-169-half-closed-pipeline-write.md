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

**Cause.** Without that memory, an acknowledged reply still counted as evidence, and an advancing pipeline ignored a read-ahead that had not reached the end.

**A wrong guess.** Such a node cannot tell a half-closed client from a connected one, and the first analysis concluded that no fix exists. But nothing
requires it to start the connected client's late write.

**Fix.** It refuses both. Once input has waited in a full receive buffer, no write of that connection starts until a read-ahead has reached the end of
the input. The evidence from replies is removed. A refusal only prevents an attempt, so it loses no acknowledged write.

**Tests.** `TestLateWriteIsRefusedWithoutMemoryToReadAhead`, `TestHalfCloseWithoutMemoryToReadAhead`, and two mutants. Both tests use real sockets, and fail without the fix.
Five runs on real processes did not reproduce this case before the fix.

**Cost.** `redis-cli --pipe` sent 200,000 writes (200 MB) to one of four nodes, while another was paused for 2 s. In three alternating runs, 0, 69,712 and 0 got
`TRYAGAIN`, and none before the fix. Three runs of a prototype with the same rule gave 70,350, 0 and 69,495. Without a fault, none did in three runs.
While other connections hold 112 MiB of read-ahead input, a connection whose input has once waited that way gets `TRYAGAIN` for every write.

## No fix is possible for input that has not reached the node

1. A client sends a write and half-closes. A slow link delivers the write from its send buffer 1 s later, and the FIN after that.
2. A client sends the same write 1 s later on a fast link, and stays connected.

The node receives the same bytes at the same times, and RESP carries no time of sending. Execution 2 is an ordinary write, which the node must start. So it starts
that of execution 1. Any wait for a FIN is exceeded by a slower link. The client can still read the reply, so the history is linearizable.
`TestHalfCloseBehindASlowLink` marks execution 1.
