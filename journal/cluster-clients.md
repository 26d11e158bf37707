# Redis cluster clients

With one node's address, redis-py blocked for 11 s and ioredis for 73 s when that node died. Their cluster clients follow a map of
slots, so the work was to find out what makes each of them ask for the map again.

[Slots lead to primaries](slots-lead-to-primaries.md) has since changed the map and the signals.

## Who is advertised

The nodes that a route names. Every node already follows the routes, so this needs no message, works before `upgrade finalize`, and also
leaves out draining and impaired nodes. A list of live nodes in the routes would have broken released Go clients, which refuse unknown fields.

Slots hash with CRC-16 and partitions with CRC-32, so no map can send a key to its primary. Each node has an equal range, and the
eight blocks of an absent node go to others by rendezvous hashing. An even split over the live nodes is simpler, but would move keys between two live
connections, just when commands wait for a failover and can be overtaken.

## What each library needed

| Library | Behaviour | Answer |
| --- | --- | --- |
| go-redis | Reloads after five failed dials, 0.4 s | Nothing |
| redis-py | Reloads at once, and has three retries without a pause. The routes change 0.2 s later | A node omits a peer to which its own connection has just failed |
| node-redis | Queues commands for a dead node, and reloads after 5 s. An application that waits for such a command sends nothing, so `MOVED` cannot reach it | The push `SMIGRATED`: 0.27 s against 5.0 s without it (one run each) |
| ioredis | Drops a dead node from its pool, sends its keys to random nodes, and reloads only after `MOVED` or a failed command | One `MOVED`, to the same node |

node-redis gets the push from every node, and handles each ID once. The ID therefore derives from the route that changed.

Wrong guess: ioredis passed two and five crashes without help. With twenty, it hung at about the tenth in five of five runs: each crash
had cost it a node for good, until it had only its seed. `MOVED` for every foreign key would break standalone clients, and ioredis's two kinds send the same
handshake. A node therefore counts the distinct slots of a connection, and takes it for a cluster client once all have been its own with a chance
of 2^-40. Two runs of twenty crashes then passed.

That `MOVED` at first reordered writes: of two unawaited `SET`s of one key, the first was redirected, the second applied, and the
resend then overwrote it. Redirecting only reads would leave an application that only writes without any. So the slot's later commands
were redirected too, until the resend arrived, and no command of a pipeline starts a redirection. That was [not enough](bugs/row-380-redirection-reorders-commands.md).

## A frozen node

One run each, with a node that resets no connection: node-redis resumed after 0.44 s. redis-py and ioredis hung for the 26 s of the run with
default settings, and resumed after 5.0 and 5.1 s with a socket timeout of 5 s. No server can end that wait.
