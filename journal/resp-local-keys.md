# A node's own keys take no socket

**Problem.** A node dialled itself for its own keys. A RESP command cost two more messages with TLS, and three more goroutine hand-offs: the router's flush, its reader, and the reply's flush.
The floor is one read and one write of the client's socket.

**Design.** The connection's goroutine parses, and posts the requests of one input to the event loop as one batch, without a copy. The loop runs the callbacks and writes the replies. It leaves a batch of
more than four responses to one goroutine. A queue below TLS makes a write to a client never block. The router still sees each request, so retries and write identifiers are those of the Go client.

All figures are single runs of `bench/requests.sh 3`, with TLS and remote marks, on tmpfs and a busy machine. The first three rows had 5 cores, and the others 16.

| Change | Load | Without | With |
| --- | --- | --- | --- |
| The local link and direct replies | Cluster client, 10,000/s, 30% reads: read p50 | 0.36 ms | 0.28 ms |
| | The nodes' CPU for one operation | 205 µs | 176 µs |
| | 40,000 writes/s: p50 | 12.2 ms | 6.0 ms |
| The loop writes every reply, not just those of small batches. Not kept | 40,000 writes/s: p50 | 1.9 ms | 1.7 ms |
| | 100,000 writes/s: p50 | 10.1 ms | 18.7 ms |
| The router's 0.5 ms wait for further writes. Deleted | Go client, 100,000 writes/s: CPU | 37 µs | 37 µs |
| `SET`s of one key in one input share the first request too | 100,000 writes/s: p50 | 10.1 and 15.4 ms | 11.6 and 16.5 ms |

The last change is within the noise. It stays because such a pipeline needs one commit instead of two in a row.

With one sync for each commit, 10,000 operations a second then gave the cluster client a write p50 of 0.51 ms and a read p50 of 0.23 ms. The Go client had 0.46 and 0.17 ms.

**Not built.** Running each connection as a coroutine of the loop would save the last hand-off. Parsing and decryption took 19% of a node's CPU time and the loop 50%, so that would lower the highest rate.
The 5 ms wait for the other replies of a pipeline stays: it ends with the last of them, and saves a packet for each node to which a standalone client's keys go.

**Goals missed.** Three runs of 4a040bcf on an idle machine with 32 cores and one slow disk: `bench/valkey.sh 0 2`, and `bench/requests.sh 24 60000 2 -read-share 0.1`.

| | Cluster client | Go client | Valkey | Goal |
| --- | --- | --- | --- | --- |
| 3 nodes, 8,000 writes/s: p50 | 4.0 to 4.3 ms | 4.0 to 4.1 ms | 3.5 to 3.7 ms | |
| Highest rate with a p99 under 10 ms | 11,000 to 15,000 | 19,000 to 24,000 | 24,000 to 34,000 | Three times Valkey's |
| 24 nodes: write p50 | 54 to 78 ms | 20 to 26 ms | | Equal |
| 24 nodes: read p50 | 2.1 to 2.8 ms | 2.2 to 2.7 ms | | 0.4 ms |

The commit takes most of the 10 ms on that disk. The likely cause of the gap between the clients, which was not isolated: once the benchmark's 128 go-redis calls are all busy, a write waits for one, and then for the slowest node of its pipeline.
