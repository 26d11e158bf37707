# Slots lead to primaries

**Problem.** Slots hashed with CRC-16 and partitions with CRC-32, so a cluster client reached the primary with one key in N. The others took a second hop.
[The key hash `slot`](cluster-version-4-formats.md) orders the partitions by slot. Three questions remained.

## Which partitions share a primary

A slot has one owner, so each boundary between two primaries misroutes part of a slot: a quarter on average. The goal was 90% of the keys.

| Placement of 48,000 partitions on 400 nodes | Direct | Cost |
| --- | --- | --- |
| Each partition by itself, as with CRC-32 | About 34%, computed | |
| One run for each of the 1,600 copysets | 97.6%, computed | A failed node's primaries go to 4 peers, and the smallest move is 30 partitions |
| Runs of 8, wherever they end | 90.8%, computed | No slack |
| One group for each slot | 91.5%, computed | 75% at 16,500 partitions |
| **Groups of at least 4 slots and 4 partitions, cut at the boundary nearest to a slot's** | **95.7%** | Moves of 6 partitions |

A group is a function of the partition count, so nothing is stored. Up to 4,096 partitions each is its own group, and the placement is that of CRC-32.
A group's copies have one order, so it fails over together. A new copy prefers a node that has its group, unless the partition refuses writes and that node is busy.
The balancer moves whole groups, and first reunites split ones. It prefers the part on a node that is far below its share, since the majority would undo a move that has just begun.

`TestSlotsKeepLeadingToPrimariesAsNodesComeAndGo` applies the shipped placement and balancer to a bootstrap, a failover, a third more nodes, and two rounds of decommissions. The lowest shares:

| Partitions | 3 | 256 | 4,096 | 6,000 | 16,500 | 48,000 | 100,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Direct | 100% | 100% | 100% | 94.2% | 93.8% | 95.7% | 95.9% |

Without the preference for the group, a decommission of 41 of 533 nodes made the balancer copy 3,875 replicas again. With it, none.
On real processes, four nodes with 48,000 partitions gave the four libraries 95 to 98%, also after a crash and a network cut. Twelve nodes with 16,500 partitions split no group in a decommission and a refill (one run each).

## Who knows the hash

The cluster file's `key_hash` is only what a bootstrap stores, and is omitted for `crc32`, so that earlier Go clients can read such a file. Refusing the restore of an archive with the other hash would have been simpler,
but it would break each recovery procedure that starts with `init`. So a restore adopts the hash, and everything else follows the stored one: routers through the routes, tools through `status`, and `check` through the history's header.

## How a running client learns of a move

Any node serves any key, so nothing makes a library ask again. Each behaviour below is from the library's source, and was confirmed with real processes.

| Option | Result |
| --- | --- |
| `MOVED` once a connection's keys have all been its node's, as before | A standalone client can look like that (row 241), and now does so more often, because `SCAN` returns keys by slot |
| Another port for cluster clients | The only certain sign, but it needs a third open port on each node. Not built |
| Close the connection before a command, for all libraries | Harmless to standalone clients. But ioredis resends 100 ms later, behind newer writes of the key, and go-redis does not ask again. Not built |
| **That evidence, and only for a slot that has moved meanwhile**: a close for redis-py, `READONLY` for go-redis, `MOVED` for ioredis | A stable cluster never signals. Only a standalone ioredis without notifications can see an error, if it selects keys by slot during a move |

Wrong guesses:

- A close is not harmless to redis-py: it [lost acknowledged writes](bugs/disconnection-repeats-pipeline.md), and only an isolated node still uses it.
- go-redis subscribes to `SMIGRATED` by default, but acts on it only if `MaintNotificationsConfig` is set. It took 25 to 56 s to follow a move, and takes under 6 s with `READONLY`.
- A node found its own isolation, and a peer's crash, through the commands that it forwarded. It now forwards none. A cut-off node kept redis-py for good, so it probes eight others
  once its own commands fail. redis-py spent its retries before the routes changed in about half of the crashes, so its repeated request for the slots waits 0.2 s: no error in 12 crashes.
- node-redis drops a push that names a node to which it is still connecting, which left it at 90%. One node therefore introduces a new owner 0.5 s ahead of the others.
  Doing that during a crash too raised its stall from 0.35 to 0.85 s.

No guess about libraries could be deleted. The resend rules concern failed commands, which slots do not change.

**Later.** [Two ports](two-resp-ports.md) replaced the guess about the client.
