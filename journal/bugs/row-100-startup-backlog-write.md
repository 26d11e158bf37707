# A starting node ran a closed client's write

**Found by** an independent test of the clients.

**Symptom.** A client sent a 300 kB `SET` to a node that was replaying its log, closed, and wrote the key through another node.
The first value was applied 10.5 s after the close.

**Cause.** The node took the TCP state `ESTABLISHED` as evidence of a connected client. The client's FIN was queued behind input
for which the receive buffer had no space, and once it arrived, the input looked new.

**Fix.** Before the first read after 0.5 s, the node examines the amount and the age of the unread input. If that can hide a close, the
connection's writes wait for the evidence of [row 101](row-101-closed-pipeline-write.md). Closing the backlog at the first accept, as after
a pause, was rejected: it drops connected clients, and misses input that waits in an accepted socket.

**Tests.** `TestBackloggedWriteWithHiddenCloseDoesNotStart`, `TestBufferedWriteWithHiddenCloseDoesNotStart`. The replay of the first
case now takes 1 s, so it was also rerun with 100 ms of disk latency instead of 10. Both of its forms failed without the fix and passed with it,
after starts of 18 to 21 s.

**Cost.** A connected client with 16 KiB in the backlog waits 0.1 s longer.
