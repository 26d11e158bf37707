# Concurrent pops of an uncached set took seconds (row 920)

**Found by** a load test of the collections.

**Symptom.** 32 clients that pipelined `SPOP key 20` on 60,000 uncached members, with 0.2 ms for each read, took 8 to 9 s.

**Cause, fix and test.** Each pop that missed a page drew another start, and loaded its own: see [the collections](../collections-and-transactions.md).

**On real processes** (76fac1a5, three nodes, the same load after a restart, three runs on a busy machine): `SPOP` took 1.2 to 1.6 s, and `ZPOPMIN` 0.6 to 0.8 s.
Each run returned each of the 60,000 members once, without an error.
