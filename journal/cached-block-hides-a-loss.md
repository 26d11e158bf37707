# A cached block hides a loss (known issue 990)

`TestLostBlocksNeverExposeOlderValues` found, with `-rapid.seed=6772930124576064705`, an approval that deleted keys which had just been read.
The first guess was an interaction of two lost blocks, because the case had three. One suffices.

**Cause.** An approval deletes the keys whose reads need the lost block, and the operator sees those as the keys that answer `DAMAGED`. The block cache kept serving
a data block after a scrub had found its sector, or the digest page above it, bad on every copy. So a busy key looked intact until the approval removed it.

**Invariant.** Once a node knows of a bad block, its reads of that file's data reflect the disk.

**Fix.** The cache key of a data block has a generation, which each bad block of the file replaces. A read takes the generation before its I/O, so one that overlaps the discovery stores an unreachable entry.

| Alternative | Why not |
| --- | --- |
| Evict the file's blocks | It walks a list of millions, and races with reads in progress |
| Never cache a file that has had damage | One repaired sector would slow its busy keys until the next merge |
| Repair the block from the cache | The cache holds decompressed sstable blocks, which are not the stored bytes. A scrub already repairs from the page cache, which has those |

**On real processes** (76fac1a5): an approval deleted 24 keys, each of which had answered `DAMAGED` since the report ([row 2125](bugs/row-2125-approval-deletes-cached-keys.md)).
