# The descriptor budget

**Problem.** The connection limits were constants (4,096 RESP, 16,384 on the first port, 1,024 tables). Under a limit of
1,024, 1,100 idle RESP connections took every descriptor, a log segment failed to open, and the node exited.

**Options.**

- One counter for the process, with a reserve for the disk. Every `open` would pass through it, and clients could still
  exclude peers. Not built.
- A share for each use, computed at start. Chosen. Each use gets a minimum, and the rest is divided by weight.

The need for peers is the worst case of 12 connections per node (live, four bulk, forwarding; both directions).
Placement bounds the peers of a new cluster at about 24, but rebuilds and forwarding do not. So 400 nodes need a limit
of about 5,200, and are refused under 4,096 although they might work.

**The first port** serves peers, Go clients and HTTP, and a connection's kind is unknown until its first bytes arrive.
Refusing new connections at a limit, as before, lets silent ones exclude peers. A full port now closes its oldest silent
connection after 25 ms instead, and Go clients and HTTP have quotas inside that of the port. Idle HTTP connections are
closed in the same way, so that a health check still gets through.

**Memory.** A send queue was bounded at 64 MiB and an incomplete frame at 64 MiB, but for each of 16,384 connections.
They now share 256 MiB, and the largest holders are closed. Blocking them instead would let one slow reader stall the
others. A closed connection costs a retry, which applies a write once.

**Measured**, 4 nodes under a limit of 1,024: with 1,100 idle RESP connections the node held 363 descriptors and kept
writing. The last connection had its error 52 ms after the first was opened.
