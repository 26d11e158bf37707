# Two RESP ports

**Problem.** One port served standalone and cluster clients. They need opposite answers to a key of another node's slot, to `SCAN` and to `WATCH`, and several libraries send
the same bytes in both modes. So a node guessed, from the handshake and from 40 bits of evidence in the keys ([slots-lead-to-primaries](slots-lead-to-primaries.md)).
Each patch of that guess bred another row: a standalone ioredis got `MOVED` (241), redis-py never learned of a move (270), ioredis lost nodes (382, 730),
a scan returned each key once for each node ([3604](bugs/row-3604-cluster-scan-repeats-keys.md)), and a `WATCH` was bypassed ([5501](bugs/row-5501-exec-bypasses-watch.md)).

**Invariant.** The port alone decides whether a command is redirected, and which keys a scan covers. Forwarding is always correct, so the cluster port forwards wherever a redirection could fail.

The options below lost by reading the sources of the libraries and of Salvor. None of them was built.

## How the nodes learn each other's ports

| Option | Result |
| --- | --- |
| The cluster file | During a rolling restart it names ports on which nothing listens, and it lacks the nodes that joined later |
| A field of `wire.NodeAddress` | That was the first plan. But the routes carry that structure to Go clients, and those of e2314da2 refuse an unknown field. A change after the finalization would also raise `NodeRecord.Index`, on which the expulsion of a run depends |
| A whole second address | A clone would have to withhold it, and the certificates would need its host |
| **A port in the definition**, which the node reports in its heartbeat | A node has it before it accepts a client, also without a quorum. A port that was added during the upgrade takes effect at the finalization, without another restart |

The cost is one change of the definition for each node that gains a port. A bootstrap stores them all at once.

## When `MOVED` is safe

The first use of `MOVED` [reordered pipelines](bugs/moved-reorders-pipeline.md), so the cluster specification alone is not enough.

| Hazard | Rule |
| --- | --- |
| Two nodes whose routes differ redirect to each other, and go-redis gives up after three redirections | The former owner forwards for 6 s after a slot's move |
| The target has just crashed, and the library uses up its attempts | A probe of the owner precedes the redirection |
| A pipeline of ioredis with several slots, or of node-redis, returns `MOVED` to the application | Every node forwards pipelines for those 6 s. They exceed the documented refresh interval of the first, and the push reaches the second |
| A first write is redirected, the slot moves again, and the second write runs before the resend | For 20 s the connection gives that slot the same `MOVED` or an error |
| go-redis resends only those queued commands of a transaction that got `MOVED` | Only `EXEC` is redirected |
| The resend of a transaction lacks its `WATCH` | Nothing is redirected from `WATCH` to `EXEC` |
| redis-py counts the `MOVED` of an `EXEC` as a retry. With the documented `Retry(NoBackoff(), 0)`, 36 of 60 transactions after a drain raised it in the first version | Its transactions are forwarded |

No rule without a time exists for the third: a node cannot see the end of a pipeline. Repeating `MOVED` for good makes redis-py and node-redis loop on a pooled connection once the slot has returned.
Repeating it for a time only moves the boundary, since the last repetition is a redirection too. An error is not resent, so it needs no protection of its own.

An independent test showed the cost of the 20 s: a crash 8 s after a move, or a plain rolling restart, gave clients without pipelines 18 s of errors. Between two commands that each arrive alone, the period is
now 2 s. Pipelines keep that cost (row 7051).

Two guesses were wrong, and `TestClusterClientsResumeAfterACrash` with `-crashes 20` showed both:

- *A node knows that an owner has crashed.* It does only if it has forwarded to it. ioredis resent to a random node, got `MOVED` to the dead one, came back after the failover, and got the error of the
  third rule: 2 errors in 40 crashes, where the guess had none. With the probe it had none.
- *Every node can forward for 6 s.* With a crash every 1.3 s, no node ever redirected. ioredis lost one node after the other, and hung in one of four runs, which is row 382 again. Only pipelines keep that delay on a third node.
  That alone gave 6 errors of the third rule in 80 crashes, after redirections to the substitute for a missing server. So such a slot is forwarded too, and 80 further crashes gave none.

## `SCAN`

A scan of exactly the node's slots misses a slot that moves from a node that has yet to reach it to one that has passed it. Here every failover and handoff moves slots, and a missed key is worse
than a repeated one. So the cursor remembers when its scan began, and a node lists each slot that it has owned since a minute before. A substitute for a missing server keeps no such history,
or every key would repeat for a minute after a bootstrap. Every node lists a partition without a server instead.

An independent test broke that rule with node-redis, which scans one node after the other and keeps its list current: a drained node left the list before its turn, and a fifth of the keys
were missing without an error. The former owner cannot be relied on, so **every** node now lists each slot that has left any owner, and makes a further pass for those that move during its scan.
A restarted node lists everything for a minute. One case remains, as row 7050: the last node stops while the client is between two nodes, so that no further request reaches the cluster. Listing the
slots of backups too would close it, and return every key three times in every scan.

## `WATCH`

The port tells a cluster client, but not whether its library keeps the connection until `EXEC`. ioredis and node-redis do not, and `MOVED` cannot help: the new owner gets the bytes of an unconditional
transaction. So the cluster port still refuses them by their handshake, and the proxy port accepts everyone. To close 5501, the rule now refuses every unnamed client with a lower-case command.
That also refuses go-redis without a name and without notifications, which gets an error with the remedy.

## Cost

After a crash, the median stalls of redis-py, ioredis, node-redis and go-redis were 0.36, 0.36, 0.37 and 0.48 s with the guess (40 crashes), and are 0.42, 0.41, 0.39 and 0.53 s (80 crashes, at a load average
above 100). The errors of node-redis were 23 in 40 and are 43 in 80, and those of go-redis 13 and 31. The runs did not alternate, so the load may explain the difference.

A node with a cluster port reads the slots once a second. After a change of the routes that takes 0.6 ms at 48,000 partitions on 400 nodes (`BenchmarkSlotTableOfALargeCluster`).
The guess had 266 lines, and its replacement has about 330: the rules for `MOVED` and `SCAN` are new.

## What remains

- Without the ports, a cluster client's `SCAN` still repeats each key for each node, and no library is told of a move.
- An unnamed ioredis without a password and a ready check passes for `valkey-cli` if its first command is `call("WATCH")`, in upper case.
- [3013](bugs/row-3013-refused-watch-fails-next-transaction.md) does not depend on the port. It is about whether a client has read a refusal.
- The names of libraries still select the [form of an error](bugs/row-102-go-redis-pipeline-resend.md), and withhold pushes from redis-py.
