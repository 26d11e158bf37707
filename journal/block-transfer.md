# Block transfer

## Problem

One path serves checkpoints, catch-up, repair and scrub. Its list of holders includes dead and stale nodes,
messages can be dropped, and a read that waits for a repair must end in about a second.

## Finding a holder

| Option | Cost with n dead holders | Built |
| --- | --- | --- |
| Ask each holder in turn | n timeouts, and dead nodes occupy the window | No |
| Ask all holders for the data | One timeout, but every live holder sends every block | No |
| Probe all, and ask only those that answer | One timeout, and one more round trip | Yes |

A fetch skips the probe for its named source, so a file of up to 512 KiB takes two messages and two syncs.
Concurrent files share the directory sync. Building and fetching a 20-key table for each of 360 partitions
took 236 ms in all. In simulated time, a read with four dead holders fails after 1.0 s.

## What counts as damage

A fetch may finish without a block only on a report from a holder of the complete file. Three other cases
look the same, and are kept apart:

- The holder's whole disk has failed. Every read gives EIO, and the copy would finish empty. A read error
  counts as damage only if the file's size can still be read; otherwise the holder does not answer.
- The holder sends wrong bytes as verified. That is no report, and the fetch keeps waiting.
- The holder has lost a digest page. It sends the blocks below as unverified, because the receiver may have
  the page from another node.

## Resuming

No progress record is stored. A restarted node verifies its partial file against the digest tree, which reads
at most about 128 MiB per file and is right after any torn write. The file is synced every 8 MiB.

## Throughput

`BenchmarkFetch` copies 537 MB between two directories of one process, with message encoding and syncs, and
without sockets. The machine was a shared 32-core VM with a load average of about 12.

| Variant | MB/s |
| --- | --- |
| The previous copy is deleted in the background during the next | 524, 617, 572, 799, 555 |
| The previous copy is deleted between iterations | 1,035, 1,527, 1,678 |
| `dd` of the same size with `fdatasync` | 755, 2,200, 1,800 |

The first row was a fault of the benchmark: 65% of its CPU time was in `pwrite`, and it was as slow on tmpfs
(758). The transfer code is the same in both rows.


## Between two processes

`bench/transfer.sh 3`, with the fault layer, on eight cores of a shared machine and tmpfs. Single runs. The goal is 1.25 GB/s.

| Version | GB/s | With TLS | Profile |
| --- | --- | --- | --- |
| Before, by another method (`rebuild-controller.md`) | 0.5 to 0.6 | | A new buffer for each reply, at both ends |
| Pooled buffers, and frames read straight into them | 1.01, 0.82 | 0.60, 0.56 | One goroutine encrypts and writes. Its queue outgrows the send buffer pool. All requests are for one file, whose writes are serial |
| Four connections for large replies, and four requests for each file before the next | 1.79 | 1.24 | System calls are about half, and AES a quarter of the source with TLS |

The last two changes were not measured apart. Only rebuild replies above 256 KiB are striped: four connections would give a
checkpoint four shares of a slow link against live writes. `docs/rebuild.md` has the repeated runs.
