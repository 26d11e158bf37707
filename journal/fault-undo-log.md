# The fault layer's undo log

## Problem

A power cut must discard unsynced writes and names of a process that SIGKILL ends at any instruction,
and a lying disk must return to its state of up to 10 s ago. Simulation needs the same semantics, and
every benchmark runs over the layer.

## Options

Only the last was built, so only it has numbers.

| Option | Verdict |
| --- | --- |
| Buffer unsynced writes in the process | A plain SIGKILL would lose them too, and synced writes could not be lost |
| Keep a durable copy of each file | Writes every table twice |
| An undo log keyed by file name | Renames and writes become durable independently, so compaction would have to rewrite names; a rename that was logged but never ran must be detected |
| An undo log keyed by inode, with hard links for removed files | Chosen |

A record states only what was there before: a size and a range, or the inode that a name referred to.
Restoring that is harmless if the operation never ran, so there is no commit record. One backward scan
decides which records are not durable, for both the power cut and compaction. Compaction is a function
of the files alone, so the process keeps no index and reads no record at start-up.

Records go through `pwrite`, not `mmap`, so the same code runs over the in-memory file system.

## Cost

`go test -bench . -benchtime 400ms ./internal/testing/fault`, three runs, ext4, 32 cores shared with other work
(load average 44 at the end). Rows with a sync are dominated by that noise.

| Operation | Plain | With the layer |
| --- | --- | --- |
| 4 KiB over zeros, no sync | 2.5-3.1 µs | 9.5-11.8 µs |
| 4 KiB over data, no sync | 2.1-2.8 µs | 9.6-11.6 µs |
| 4 KiB over zeros and sync | 156-301 µs | 147-268 µs |
| 4 KiB over data and sync | 133-387 µs | 156, 171 and 3,965 µs |
| 256 KiB appends, a sync per 16 MiB | 571-889 MB/s | 1,107-1,652 MB/s |
| `Open` and `Close` | | 0.20-0.23 ms |
| Simulated disk: 100 synced writes and a torn cut | | 0.22-0.25 ms |

The layer adds 7-9 µs to an overwrite, about 5% of a quiet sync. An append costs one 72-byte record. The
layer cannot make appends faster; that row shows the size of the noise. The 3,965 µs run was not
explained, and was not repeated in the other two.

## What went wrong

- The first version let compaction read the clock without the append lock. A process paused for 15 s
  inside an append could then write a sync record to a segment that was being deleted, and a later
  power cut would revert synced data. Found by reading, not by a test.
- The model test caught three of five deliberate bugs at its default 100 cases. It missed segments that
  expire 5 s early and reused inode numbers, so each has its own test.
- Inode numbers cannot show that a data directory was replaced by a copy: `cp` over existing files keeps
  them, and a file system may reuse them. An empty marker file's ctime can, because no copy preserves it.
  Replacing only some files by hand is not detected.

## Mirrored files

Two files overwritten in place need a write order that survives a kill between them, and a separate path
for creation. One file with two sector-aligned copies, replaced by rename, needs neither, and costs two
syncs.
