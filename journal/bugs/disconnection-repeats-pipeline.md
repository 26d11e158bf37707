# A disconnection repeats other nodes' commands

**Problem.** To make redis-py ask for [moved slots](../slots-lead-to-primaries.md), a node closed its connection before a command, unless that connection had just pipelined a write.
But a pipeline spans nodes. When one part fails, the asynchronous cluster client resends each command of every part whose result is false in Python. In `DEL k`, `SET k v` on a new key, only the `DEL` runs again.

An application sent 40 such pairs in one pipeline every 6 s, while one of four nodes was decommissioned. 29 acknowledged values were then missing under `slot`, 32 under `crc32`, and none with 56ceeca (one run each).
With resends off, both cluster clients raised `ConnectionError`.

**Invariant.** A node sees only its own part of a pipeline. While it can serve a command, it gives no signal after which a library resends another one.

| Option | Result |
| --- | --- |
| Close only connections that have never pipelined | A node's part can be one command, and clients without resends still fail. Not built |
| `MOVED` | It [reordered pipelines](moved-reorders-pipeline.md). Repeating it for each later command of the slot would keep the order, but fail a mistaken standalone client for good. Not built |
| **No signal, unless the node is isolated and the connection has never pipelined** | The command would fail anyway, and the library behaves as after a crash |

**Open.** redis-py keeps outdated slots until a connection fails or the application refreshes them (270). The two clients of ioredis send the same bytes, so any rule errs:
`MOVED` during a move can reach a standalone client (241), and none in a stable cluster leaves a cluster client without a node whose idle connection it has lost (730).
`SCAN` returns keys by slot, so a connection that has sent it gets no `MOVED` either. A separate port for cluster clients would end both.
