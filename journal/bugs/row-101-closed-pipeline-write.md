# A blocked pipeline sent a closed client's write

**Found by** an independent test of the clients.

**Symptom.** A node was cut off from a primary while a client sent `SET` and 33 `GET`s, and closed. When the cut ended 1.3 s later, the `SET`
replaced a newer value.

**Cause.** Only a timer stopped the router's writes, once, after the read loop had reached the end of the input. A full pipeline
or a `SCAN` kept the loop from that, and after `QUIT` the timer fired too early.

**Fix.** The router asks a `Gate` immediately before each attempt. The TCP state would have been enough for the first case, but a longer pipeline
hides the FIN as in [row 100](row-100-startup-backlog-write.md). With 16 KiB unread, the gate therefore needs an acknowledged reply, or reads ahead
to the end of the input. Without memory for that it refuses the oldest write, whose reply a closed socket answers with a reset.

Rejected unbuilt: a keepalive probe, which a closed socket with unsent data still acknowledges, and urgent data, which can enter the client's replies.

**Tests.** `TestBlockedPipelineOfClosedClientStartsNoWrite`, `TestBlockedPipelineOfClosedClientRetriesNoWrite`,
`TestLongPipelineOfConnectedClientOutlastsAFailover`. All four shapes of the first case failed without the fix and passed with it.

**Cost.** Two system calls for each connection and batch with a late write, up to 128 MiB of memory, and 0.1 s more for a long pipeline after
a failover. A pipeline with over 64 MiB unsent then gets one `TRYAGAIN`.

**Limits.** Evidence lasts 0.25 s. A [half-close](row-169-half-closed-pipeline-write.md) needed a further fix. A closed client's kernel is assumed to
send what it holds within 0.1 s and ten round trips.
