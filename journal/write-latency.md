# Where a write's time goes

**Problem.** After the [redesign](request-path.md), 24 nodes at 54,000 writes/s took 21 to 25 ms for a write, against a goal of 4 ms, or 6 with two syncs. The number of syncs in series made no difference, and nobody knew why.

**Method.** 802408e5 (reverted) times each stage, and has the variants as environment variables. `/proc/PID/task/*/schedstat` gives each thread's wait for a core. Unless stated otherwise, a figure is one run of 3 s on
an idle virtual machine of 32 cores, with TLS. Its host withheld cores at times, and four of them doubled the latency. The trace and the gains are from runs that lost less than one.

## Roofline

The virtual disk has one queue. Each writer below repeats its commit on a preallocated file with `O_DIRECT`.

| Commit | One writer, µs | Three | 24 | Commits/s of the 24 |
| --- | --- | --- | --- | --- |
| Two writes and `fdatasync`, as in the log | 194 | 327 | 956 | 25,000 |
| One write with `RWF_DSYNC`, as in the prototype | 150 | 256 | 708 | 34,000 |

A busy log is always in a commit, so a record first waits for the running one. The slowest of three members waits for three quarters of it, and the slowest of their 12 to 15 holders for all of it. That makes
3.75 commits and six hops: about 4.5 ms on 24 nodes, and 2 ms on three. The goal of 4 ms is below that. The prototype, without marks, took 2.3 ms and 163 µs with one sync and AIO. With a thread for its
log and two syncs, like ours, it took 4.9 ms (p99 13) and 210 µs.

## Trace

| Mean, µs | 24 nodes, before | With a bounded generator | And the first three fixes | 3 nodes, 7,000/s, with those |
| --- | --- | --- | --- | --- |
| From one node's send to the handler of another; its p99 | 988; 8,800 | 436; 3,300 | 290; 1,600 | 156; 710 |
| A commit's system calls | 1,950 | 2,120 | 1,890 | 506 |
| From the start of a commit to that of the next | 2,880 | 2,650 | 2,270 | 737 |
| From its end until every holder has confirmed | 10,700 | 6,600 | 5,100 | 1,560 |
| Waiting for a core, for each write | 322 | 273 | 181 | 210 |
| CPU time for each write | 280 | 314 | 302 | 355 |
| **Write p50; p99, ms** | 25; 57 | 14; 27 | 11; 21 | 3.8; 7.6 |

The 11 ms are 1.7 of waiting for the running commit, 2.3 for the next, 5.1 for the marks, 0.6 for the prepare and its acknowledgement, and 0.6 for the client. The slowest of three members explains the rest.
Marks wait for no timer. With 1 ms of delay on each IP packet, they added 2.9 ms to the 5.8 of six lightly loaded nodes, which is the time of one read there. But a write takes the slowest of about 30 hops, so it sees their tail.

## Causes

| Cause | Evidence | Fix, and its gain alone |
| --- | --- | --- |
| The generator collected its small heap on all 32 cores | Threads waited for a core as long as they ran, with a third of the cores idle | Eight threads and `GOGC=400`: 24 to 14 ms. **That corrects the measurement, and is no gain of the nodes** |
| Each commit ends with a `stat` of its segment. Once its times have been read, Linux updates an inode at the next write, and ext4 without a journal writes it in `fdatasync` | One writer: 252 µs with `stat`, 162 with a `statx` that omits the times (a busy machine) | 3 nodes: a commit of 506 µs instead of 600. The time still changes every 4 ms, so most commits of 24 nodes keep that third write |
| The log's goroutine only made system calls. After 10 ms Go's monitor thread took its processor, and then polled at its highest rate | 2,300 wake-ups a second in each node | It yields every 6 ms: about 100. On 3 nodes, 5.3 context switches for a write instead of 6.4, and no measurable latency |
| Committed points got marks, and so did frames that only held marks | | 10 nodes at 250 writes/s on tmpfs: 15 commits and 29 messages for a write, instead of 25 and 53. Without marks it is 6 and 6 |
| Two wake-ups lay between two commits | 231 of 737 µs | The log's thread starts the next commit: 3.4 ms (3.1-3.7) instead of 3.8 (3.3-3.8) on 3 nodes, which is within the noise |

**Result**, in three alternating runs with a tenth of reads. Both versions have the bounded generator. The host disturbed two of the earlier version's runs on 24 nodes, so only the third compares well.

| Write p50; p99, ms; CPU time, µs | 3909a85b | bcd4d85d |
| --- | --- | --- |
| 24 nodes, Go client | 18 (16-31); 46 (44-60); 279 | 14 (13-17); 35 (28-36); 267 |
| 24 nodes, cluster client | 61 (58-136); 102 (94-322); 298 | 34 (27-39); 63 (46-70); 285 |
| 3 nodes, Go client | 3.9 (3.8-4.1); 7.5 (7.2-7.8); 338 | 3.4 (3.1-3.7); 8.5 (8.1-10.3); 337 |

Every goal is still missed, and the p99 of three nodes rose, probably because more commits fill the log faster.

## What remains

- **A commit takes twice its roofline.** It is three or four requests in series, and each wakes a halted virtual core.
- **CPU time follows the packets.** The profile, of a disturbed run, is flat: sockets, TLS and codecs take over two fifths, the protocol a sixth, and the log and the scheduler a ninth each. Nodes batch only as much as they are delayed, so 24 of them took
  15 cores at 20,000 writes/s, as at 54,000.
- **A growing log sets the p99** of three nodes, and so their highest rate. A commit takes 2.3 to 2.7 times as long while a segment is preallocated, which is 5% of the time until segments are recycled (a busy machine).
- **Separate machines** with tunnels between them still pay 6 to 25 ms for marks (five nodes, two runs at each of two rates). A steady delay does not reproduce that. The likely cause, untested, is the slowest of many uneven round trips.
- **The cluster client** has 128 pipelines, each of which waits for its slowest write, so its median is about the tail of the nodes.

## Variants that lost

| Variant | Measured |
| --- | --- |
| One write for each commit, without the separate copy | 3 nodes: 3.4 ms instead of 3.8. 24 nodes, before: 23 instead of 25. It would put a frame and its identifiers in adjacent sectors |
| Buffered writes, which the sync submits together | 3 nodes: 3.2 ms. Not worth the page cache's behavior after a failed writeback |
| At most one iteration of the loop in 0.5 ms | 24 nodes: 16 ms instead of 24 with the unbounded generator, and 7% less CPU time. It would add up to 0.5 ms to each hop of a node that has its own cores |
| Polling for 0.2 ms before each wait | 3 nodes: 3.3 ms, for 511 µs of CPU time |
| At most 4,000 or 2,000 commits a second | 4 nodes on tmpfs of a busy machine: 10 and 18% less CPU time at the same latency. It does nothing on this disk and limits a sequential client, so it remains the setting `sync_rate` |
| One holder | 24 nodes, before: 17 ms instead of 25, and no proof for half of the lone survivors |
| Preallocation in writes of 64 or 128 KiB | The commits beside it are a third faster, but up to 2.5 times as many |
| A core for each node, a short kernel time slice, `SCHED_BATCH`, a locked thread | The host's noise exceeded any difference |

**Wrong guesses.** The kernel's BBR seemed to pace small packets, and delayed acknowledgements to fill the window of a one-way connection. `ss` showed neither, and Reno or immediate acknowledgements changed
nothing. Without the empty prepares that publish a committed point, packets fell by 7% and latency not at all.
