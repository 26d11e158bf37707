# Pops in many partitions still use up the reserve (row 6003, open)

**Found by** an independent test of the fix of [row 6002](row-6002-pops-take-the-reserve.md), on real processes. The code before that fix fails too.

**Symptom.** Three nodes with full disks of 250 MB and 32 partitions get `ZPOPMIN key 50` of members of 1,000 bytes, on 64 keys at once. In 4 of 5 runs every partition
became read-only, and refused `DEL`. `LPOP key 50` did so in 1 of 3 runs. With 16 partitions, or with `DEL`, the disks were freed.

**Cause, in part.** All partitions exceed their shares together, and so flush and merge together. In one trace, with the first attempt below, the tables of a node grew by 44 MB in a quarter of a second, while its log
did not grow. The log could then not be reclaimed. Which check admitted those tables was not found.

| Tried, on real processes | Runs of `ZPOPMIN` that ended with every partition healthy |
| --- | --- |
| A removal with an entry of 16 KiB or more is admitted like an `EXPIRE`: by its whole size, and only with room for a merge | 0 of 3 |
| Merges measure the free space each time, instead of every 100 ms | 1 of 3 |
| Both | 0 of 3 |

None was kept. **Untried:** one budget for the removals and merges of all partitions of a node.

**Test.** `TestPopsInManyPartitionsLeaveSpaceOnAFullCluster` is an expected failure, on simulated disks of 32 MB.
