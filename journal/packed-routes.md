# Packed routes

## Problem

A route took 17 bytes, and every change went to every node and client. With 48,000 partitions, an outage of half of the racks and their return cost about 2 MB for
each client, and the routes were most of the 480 MB that the leader sent.

## Options

| Option | Bytes for each router in the failure | Why |
| --- | --- | --- |
| e2314da2 | 607 kB (simulated) | |
| Routes on demand: routers cache the copies, get a bitmap of down nodes, and are redirected by a surviving copy | A few kB, and a redirect for each partition that it uses (estimated) | Not built; see below |
| **The same pushes, packed against the cached copies** | 10.9 kB in 25 messages (simulated, with a leader of one thread); 5.2 kB in 2 with an infinitely fast one | Chosen |

A failover chooses one of two copies, and thousands of partitions get the same few ballots. So a member and its routers keep the same table of copies and last ballots, and
an update has a gap and one symbol for each route. Each column is compressed by itself. In a mass recovery, publications are 0.5 µs apart for each partition, or 24 ms at 48,000. A single
failed node's are not delayed. The router gets the same routes as before, so no rule of exactly-once writes, `MOVED` or the feed changes. A router asks for the packed form if the member's program has it.

The guess was 35 kB. The leader plans node by node, and the placement is regular, so the gaps compress better than random ones, which take less than a byte. Both
favour the simulation: after many moves the order is less regular.

With 24 real nodes and 48,000 partitions, a failure **and** the return cost the members 40 kB for each of 200 further clients, keepalives included, in one run. With 3,840 simulated
nodes and 192,000 partitions, the failure costs 70 kB instead of 2.8 MB. The product grew by about 400 lines.

## Routes on demand

The leader's bytes are still the subscribers times the changes, at a fiftieth. That was preferred for now, because demand alone does not serve a node's router:

- `CLUSTER SLOTS`, `MOVED`, key counts and the feed read the whole table. A node that forwards nothing must still have all routes within about a second, or two nodes redirect to each other.
- A surviving copy does not know whether its partition is recovering or needs an operator, which decides between waiting and `UNAVAILABLE`.
- Routers would poll the copies during the recovery, when those are busiest. A push wakes each waiting call once.

It would suit Go clients. Their table already has the copies. It needs the bitmap of down nodes in the routing stream, the server and ballot of the record in each `StatusWrongNode`, and a
way to learn that a partition is unavailable. A ballot from a redirect is as safe as one from a route, since the node checks it.

The simpler way to remove the product is to relay: a packed update is the same for all, so followers or nodes can forward it unchanged. The first table, which every router takes
from a new leader, gains most from that. It had 26 kB for 48,000 new partitions and 603 kB for 192,000, in the simulation, whose addresses are empty.
