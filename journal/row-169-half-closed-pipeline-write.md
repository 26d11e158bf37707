# A half-closed client's write replaced a newer one

**Found by** an independent test of the fix for [row 101](row-101-closed-pipeline-write.md).

**Symptom.** A client sent 1,100 `GET`s and a 300 kB `SET` to a node that was cut off, and closed its sending side. When the cut ended 1.3 s later, the `SET` replaced a newer value.

**Cause.** An acknowledged reply counted as evidence of a connected client, but a half-closed socket acknowledges too. Also, a write's wait
counted from when it was parsed, so a pipeline that advanced slowly ignored even a FIN that had arrived.

**Fix.** The node reads ahead whenever it has the memory, whatever is acknowledged. A connection that parses commands checks its TCP state every 0.5 s.

**Tests.** `TestAcknowledgedRepliesHideNoHalfClose`, `TestAdvancingPipelineOfHalfClosedClientStartsNoLateWrite`.

**Cost.** One system call per active connection in 0.5 s. Late writes with 16 KiB unread behind them wait 0.1 s for each 0.25 s of evidence.
A loader that half-closes over 0.5 s before its last write starts gets `TRYAGAIN` for the rest.

**Still open.** A FIN stays hidden in the client's send buffer if the node lacks the memory to read ahead (`TestHalfCloseWithoutMemoryToReadAhead`),
or if the pipeline advances without a stall, so that nothing starts a read-ahead. Up to the FIN, such a client sends the same bytes as a connected
bulk loader. Refusing them would refuse every large load, and reading every load ahead exhausts the memory, which is the first case.
