# Row 4504: without a metadata leader, a slow node's reads were refused

**Found by** an independent test of the core.

**Symptom.** With no leader and syncs of 300 ms, about 60% of the `GET`s of keys that were being written answered `UNAVAILABLE` after half a second, although their write sets ran.

**Cause.** Such a read waits for the key's pending write. The router took a connection without any response for 0.6 s for a dead node.

**Fix.** While it has no leader, a router sends an empty batch on each connection whose response is overdue. A running node answers that at once.

**Test.** `TestNodeThatDelaysAReadIsProbedWithoutALeader`. The silent node of two older tests answered empty batches, and now answers none. In eight runs of the test's script no `GET` was refused.
In three of them, two to four `SET`s still were. In the one that was traced, the primary had refused them itself, because a mark holder was late and no leader could drop it.

**Cost.** Without a leader, a request for a node that runs but never answers it waits for its timeout, and gets `TRYAGAIN`.
