# Where a process serves monitoring

Health must answer during log replay, and must add neither start-up time nor idle memory to a node.

| Option | Why not |
| --- | --- |
| A third port | Changes the cluster file, `init` and every firewall, and takes 400 more ports in a local cluster |
| HTTP on the RESP port | With TLS, the protocol is known only after the handshake. That port refuses HTTP on purpose, and members have none |
| Metrics through the leader's heartbeats | Says nothing of a node that is replaying, which is the case that matters |

The first port therefore serves both. The accept loop starts before the replay and peeks at one byte: `S` begins a Salvor
hello, and anything else goes to `net/http`. A Salvor connection waits unanswered until the replay ends, as it did in the
listen queue. The alternatives were rejected by reasoning, not built.

The event loop is locked during a replay, so the endpoints check an atomic flag before they take it. Counters are plain
integers, and the Prometheus registry exists only during a scrape. Pebble already links that library. An idle node with
TLS had 29 MiB resident at its first scrape.
