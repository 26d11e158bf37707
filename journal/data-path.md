# The data path of a copy

**Problem.** A copy took 4.0 CPU seconds per GB, at both ends together. A prototype that only reads, verifies, encrypts, decrypts, verifies and writes
pieces of 512 KiB, with two goroutines for each stream, had taken 1.6. The goal was 1.8, and 80% of that program's rate. **The rate is met in two of three runs, and the CPU time is missed.**

**Method.** `bench/transfer.sh 8 400` and `360 5`, with the prototype after each run. *Idle* is a 32-core VM that ran nothing else; the prototype takes 1.9 to 2.5 CPU seconds per GB there,
and the disk limits it to about 1,000 MB/s. *Busy* figures vary by half, so profiles are compared in units of their time in AES, which no change affects.

## Where the time goes

`perf` over both processes (busy), with AES as 15. The prototype's column is scaled likewise.

| | e2314da2 | 5b805b77 | Prototype |
| --- | --- | --- | --- |
| AES-GCM | 15 | 15 | 15 |
| Digests | 5.6 | 5.4 | 3.4 |
| The frame's CRC | 5.1 | 0 | 0 |
| Copies at the source | 8.9 | 4.2 | 1.8 |
| Copies at the target | 4.1 | 8.5 | 14 |
| Sockets, and TLS without AES | 26 | 26 | 17 |
| Files: system calls and the store | 11 | 11 | 4 |
| Event loop and workers | 4.8 | 5.6 | 0 |
| Go's scheduler and its monitor thread | 14 | 15 | 5 |

The copy out of TLS is slow in the prototype too, probably because the device has last read those cache lines. Nearly all of the difference is for each request,
not for each byte: about 0.6 ms. A request wakes a goroutine about ten times (reader, loop, worker, loop and writer at the source, and the same at the target). Without other load, most
of those wake an idle virtual CPU. Each blocking read or write also keeps the monitor thread polling.

## Changes

| Change | Gain |
| --- | --- |
| Blocks go from their buffer to TLS. They were copied into a frame, up to 8 MB at once, and on the event loop once 16 replies were queued | 6% of the profile |
| No CRC of a frame of blocks inside TLS. The sender still computes it for a program of cluster version 5 | 5% |
| Up to 16 idle descriptors with `O_DIRECT` stay open | 2% |
| Socket calls bypass the scheduler, and a reply takes two writes instead of five | Not measured alone. The sockets' share did not change |
| A source keeps the digest pages that it has sent | One device read of 4 KiB for each MiB, by count |
| Finished files are synced by their own workers | Not measured alone. The rate of small partitions did not change on this disk |

| Idle, `--rate 1000GB/s`, three alternating runs | e2314da2 | f9961fc5 | Prototype, six runs |
| --- | --- | --- | --- |
| 8 partitions of 400 MB: MB/s | 1,026; 1,026; 996 | 373; 1,024; 1,045 | 935 to 1,127 |
| CPU seconds per GB | 4.00; 3.97; 4.12 | 3.83; 3.45; 3.38 | 1.86 to 2.19 |
| 360 of 5 MB: MB/s | 778; 817; 790 | 878; 814; 792 | |
| CPU seconds per GB | 5.66; 5.32; 5.44 | 4.73; 5.17; 5.17 | |

The run at 373 MB/s was the first after its tables were generated, when the VM had written about 16 GB. The next two series had their slowest run at the same point (338 and 648 MB/s). The host's disk is suspected, and was not traced.

At the default rate, the first I/O scheduler (946a6ea3) copied the small partitions at only 235 to 306 MB/s, against 433 to 505 for e2314da2, with more CPU time for a GB. That ended when an idle node stopped holding a rate.
[The final series](../docs/performance.md#one-stream) has 70, 85 and 92% of the prototype's rate for large partitions, and 1.6 to 1.7 times its CPU time.

## What did not help

| Tried | Result |
| --- | --- |
| Requests of 2 MiB (busy, two pairs) | 4.0 and 3.6 CPU seconds per GB, against 4.2 and 4.6. Not kept: only a link above 1 GB/s has room for them beside live writes, and holders of version 5 ignore them |
| `fallocate`, and no sync before the end of a file, in the prototype (busy) | Within the noise. The guess was that writes to one file are serial, but a node has only two device requests in flight |
| A sync after 32 MiB instead of 8 | Reverted without a separate measurement: a power cut then takes four times as much of a copy |

**What stands in the way.** The prototype's cost needs its structure: one goroutine that reads and sends, and one that receives and writes, with the event loop granting many
megabytes at a time. The I/O scheduler and the simulation decide each request on the loop, so that is a redesign of both. Asynchronous disk calls would remove the monitor's 7%, but ext4 may
block their submission, and a raw system call that blocks stops every garbage collection.

The changes add 293 lines and remove 59, without tests.
