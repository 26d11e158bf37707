# One budget for background work

**Problem.** A default rebuild moved 50 to 124 MB/s a node and raised the write p99 two- to sevenfold. `salvor scrub` raised it twentyfold. The output of a merge
was shipped unpaced. The goals were 167 MB/s on three nodes that share a disk, 2 CPU seconds per GB, and 1.5 times the p99.

**Method.** As `bench/rebuild.sh`, but with hard-linked sources, and the baseline taken before the rebuild, when most partitions have two copies. *Idle* is a 32-core
VM that ran nothing else. *Busy* is five reserved cores of a machine whose disk others used. Figures are single runs of 5 to 18 s unless noted.

**Roofline (idle).** A program that only reads, hashes, encrypts, decrypts, hashes and writes moves 1,537 MB/s in all, at 2.0 CPU seconds per GB. So the goal for CPU
time leaves nothing for a protocol. At 500 MB/s in pieces of 256 KiB, a sync beside it has a p99 of 1.0 ms.

## The device

| That program at 500 MB/s (busy) | p50 and p99 of a sync, ms | System CPU seconds per GB |
| --- | --- | --- |
| No copy | 0.3, 0.9 | |
| Direct, 1 MiB | 0.9, 5.3 | 0.60 |
| Direct, 256 KiB | 0.6, 1.9 | 0.97 |
| The same without huge pages | 1.2, 5.2 | 1.08 |
| Buffered writes, each written back at once | 0.5, 2.0 | 1.41 |

A sync waits for the bytes ahead of it, and apparently for their segments. So background I/O is direct, from huge pages, and a node has two requests in flight.

| Change | Gain |
| --- | --- |
| Direct I/O in two slots, at a fixed 167 MB/s (busy) | Write p50 22 to 13 ms, p99 55 to 34. The baseline's p99 was 13 and 6, so part of this is noise |
| The same for `salvor scrub` (busy) | p50 112 to 16 ms, p99 236 to 34, against 14 without a scrub. It finished in 12.5 s instead of over 15 |
| Requests of 3 ms of the rate instead of 1 (idle) | 5.9 to 3.4 CPU seconds per GB. A request costs about 0.6 ms of CPU time |
| Blocks received at an aligned address, instead of a copy into a slot's buffer (busy) | Those copies were 10% of the profile; 4.3 to 3.9 CPU seconds per GB |
| Unthrottled: 2 slots of 256 KiB; 2 of 512 (kept); 4 of 512 (idle) | 375; 400; 476 MB/s a node, or 73%, 78% and 93% of the roofline |

No clear effect on the p99 (idle, 14 to 18 ms against a baseline of 7): one slot, six cores instead of three, no sync before the end of a file. The remaining profile is flat:
AES 18%, copies 12%, digests 8%, the frame's checksum 4%, sockets 14%, the scheduler 10%. Untried: sending blocks without their copy into the frame (5%), and requests
above 512 KiB, which older holders ignore. A later profile at 154 MB/s and 3.7 CPU seconds per GB (busy) agreed: no avoidable cost exceeds 3%, which that copy takes, and the
opens of each direct request take 2%.

## The controller

The idle trace showed two faults of the old backstop. It lowered a rate that was not in use, saw no gain, and adopted the rebuild's own p99 as the baseline. And when the
throughput fell by half after about 8 GB, probably at a limit of the VM's disk, the capacity search took the queue for noise. The p99 of that run was 301 ms.

Latency alone cannot tell who causes it, so the limiter runs an experiment: it pauses all background work, and takes the p99 of the pauses as the baseline. An earlier
probe had failed because peers went on copying (`rebuild-controller.md`), so pauses follow the wall clock. Nothing in the rule is an absolute latency.

| Simulated: share of the link while unrelated stalls take 1%, 3%, 10% and 30% of the time | |
| --- | --- |
| Any second excess in eight slots lowers the limit; a slow pause undoes decreases | 0.81, 0.47, 0.68, 0.79 |
| Only excesses in a row lower it; no undo | 0.85, 0.69, 0.65, 0.77 |
| Only excesses in a row, and the undo (kept) | 0.85, 0.70, 0.72, 0.80 |

The first rule without the undo fell to 4 MiB/s on the busy machine. Pauses cost 6% of the rate while the limit holds, and 1% otherwise.

**Result (idle, three runs; `docs/rebuild.md`).** The default moves 133 to 144 MB/s at 1.9, 2.1 and 5.0 times the p99, where 3dd9de4 moved 182 to 233 MB/s at 6 to 93 times.
The request path and the log changed between the two as well. In the third run the p99 rose to 28 ms near the end, and the limit fell from 278 to 7 MB/s in two seconds.
The goals for rate, CPU time and p99 are missed. A fixed 167 MB/s gives 2.0 to 2.6 times, so no controller meets both on this path. One slot of 128 KiB gave 1.6 to 2.0 times, but only
139 to 155 MB/s, for a quarter more CPU time. Untried: I/O and thread priorities, and a device request whose size follows the limit.

## Hosts

The guess was that each node's own measurement would cover a shared link. In the simulation with three nodes on a link it did not: a node took the queue of its
neighbour's search for noise, and searched too.

| Simulated second copies, 20 s, five seeds | Share of the link | p99 ratio |
| --- | --- | --- |
| Independent searches | 83 to 90% | 1.0 to 26 |
| Searches at the same wall time | 83 to 87% | 1.0 to 66 |
| Also: queues are ignored for 1.5 s after a measurement, and each node uses 82% (kept) | 74 to 79% | 1.01 to 1.02 |

## Entries under a fixed rate (known issue 630)

The primary delays its next window, and the learner its acknowledgement, by the fixed rate. The learner does so only while it lacks committed entries, which a primary
that awaits it sends without an acknowledgement. A forced flush was not built, since a lost block or a full disk can prevent one. The first version compared
a timer's expiry with a drifting clock, and woke too early to send.
