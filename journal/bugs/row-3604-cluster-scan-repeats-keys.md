# Row 3604: the `SCAN` of a cluster client returns each key once for each node

**Found by** a reading of the journal against the documents ([row 2313](row-2313-statements-by-reading.md)).

**Symptom.** With 100 keys on three nodes, `scan_iter()` of redis-py's cluster client yields 300. The iterators of go-redis and node-redis visit each node too. No key is missed, and `SCAN` may repeat keys in Valkey as well.

**Cause.** Each node scans all partitions, because a scan that is sent to any one node must return every key. The last release promises that.

**Why no node can fix it.** Recorded with redis-py 7.4.0 on real processes:

1. A connection of the cluster client that has not asked for the slots sends the same bytes as one of the standalone client: `CLIENT SETINFO` twice, and `SCAN 0`. A node that limits the first to its own keys makes the second miss keys.
2. The nodes together receive the same bytes for one `scan_iter()` as for three scans with `target_nodes`, one for each node. The first needs 100 keys in all, and the others 100 each. So no coordination between the nodes separates them either.

**Options that lost**, unbuilt.

| Option | Misses keys |
| --- | --- |
| Limit a connection that has read the slots | For a cluster client that sends its scan to one node, as the manual says. It also leaves the other connections unlimited |
| Advertise another port to cluster clients | The same, and when a partition moves from a node that the client has yet to visit to one that it has visited |
| Let one fixed node answer, and the others return nothing | For a standalone client of any other node |

A repeated key is the lesser error, so the row stays open.

**Test.** `TestScanOfAClusterClientHasOnlyTheKeysOfTheNode`, as an expected failure.

**The evidence of the slots does not help.** A node [takes a connection](../slots-lead-to-primaries.md) for a cluster client's after 10 to 100 keys in its own slots. A scan usually starts on a connection without
any. And even a certain identification, such as the handshake of ioredis, leaves case 2: it tells the library, and not whether the application scans one node or all. Where that evidence errs ([row 241](row-241-standalone-ioredis-gets-moved.md)),
a standalone client would silently miss keys.

**Later.** [Two ports](../two-resp-ports.md) replaced the guess about the client.
