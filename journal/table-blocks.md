# Table blocks and digests

## Problem

A bad sector must cost one block, whether it held data, an index or a footer. A node has 3.6 TB of tables
and little memory, and most checkpoints of a lightly loaded partition are a few kilobytes.

All figures are from a shared 32-core VM with a load average of 10 to 15, `CGO_ENABLED=0`, 256-byte
incompressible values, and files in the page cache.

## Block size

One run of 400,000 keys, a 16 MB cache, uniform reads, two rounds. The sstable's block size follows the
file's.

| Block size | Get | File for 5 keys | File for 100 keys | Digests and mirror | Keys in one lost block |
| --- | --- | --- | --- | --- | --- |
| 4 KiB | 14.8, 15.2 µs | 4 KiB | 40 KiB | 1.14% | 30 |
| 16 KiB | 21.5, 21.8 µs | 16 KiB | 80 KiB | 0.35% | 120 |
| 64 KiB | 48.1, 52.8 µs | 64 KiB | 64 KiB | 0.28% | 484 |

4 KiB wins everything but space. Its leaf digests are 14 GB per full node, so they are pages of a Merkle
tree, read on demand into one eighth of the cache. With 4.16 GB of tables and the default 64 MiB cache, peak
resident memory was 133 MB while building and merging, and 196 MB over 200,000 uniform reads (27 µs each).

The cache has since changed (`reads-of-full-nodes.md`).

## Metadata loss

Options considered and not built:

- Widen the reported range to the whole file. A sixth of the blocks of a 100-key table are metadata, and an
  approval would then discard keys that are physically intact.
- One file per run, made of many small sstables and a directory. It bounds the filters, but the mirrored
  part of a 10 GB file (over 100 MB) has to be buffered or spilled, and the directory is a second index.

Chosen: one sstable per file, files of at most 128 MiB, and a second copy of everything after the data. The
writer buffers that tail, about 1 MB per full file. A mirrored block keeps one index, so the transfer path
does not know about mirrors. The cost is one more identifier field (`Part`) and more files: listing 28,800
names, as for 3.6 TB, took 66 to 117 ms with a warm directory.

Pebble shortens index separators, so a lookup of an absent key can touch the next block. With full keys as
separators, the sweep over every sector shows that the stored keys that fail are exactly those in the
reported range.

## Approving a loss

A range tombstone above the damaged file needs no I/O, but the file then stays in the manifest, and a file
that no node has could never be fetched. So an approval rewrites that one file, and leaves an accepted gap
that hides older values until the next full merge.

## Compaction policy

Modelled on sizes alone, with 10 GB of distinct keys in 1 MB flushes: at most 19 runs, and write
amplification 6.9. Measured on one goroutine, syncs included: flush 165 to 176 MB/s, merge of four runs 256
to 349 MB/s. The policy has since changed (`merge-steps.md`).
