# The request path

**Problem.** On 24 nodes at 54,000 writes/s, a write took 44 ms with remote marks and a read 5 ms, because nodes worked in [cycles](cycle-period.md). Each message also passed through
Go's poller, a nested epoll instance, a reader goroutine, a mutex and a goroutine for the flush. On three nodes at 7,000 writes/s, a write cost 20 system calls and 4 to 7 context switches.

**Roofline**, modelled. A write needs six packets and one sync on each of three nodes. Marks add a second sync in series, which first waits for the holder's running one, and
six to eight packets for each frame. A sync is two direct writes and a flush: about 0.6 ms on the test machine, whose one disk finishes about 15,000 a second. So three nodes cannot answer in
under about 2.5 ms, and 24 nodes that all sync continuously need four times 1.6 ms. The goals of 1.3 and 4 ms came from a prototype with one write for each sync and no marks.

**Design.** One goroutine polls the sockets of clients and peers, runs TLS over memory, calls the node, writes the sockets, and then starts the group commit (`server/node_loop.go`).
A batch is whatever arrived during the last iteration or commit. Handshakes, bulk transfers, metadata connections, RESP input and all disk I/O stay on other goroutines.

**Result.** `bench/requests.sh` with TLS and a tenth of reads, for 3 s on an idle machine of 32 virtual cores, so without flushes. 5715e8f7 also has one sync for each commit instead of two.
Its figures with a range have three runs, and all others one.

| Load | Version | Write p50; p99, ms | Read p50, ms | CPU time, µs |
| --- | --- | --- | --- | --- |
| 24 nodes, 60,000/s, Go client | 3dd9de46 without marks | 23; 46 | 5.1 | 140 |
| | With three holders | 44; 77 | 5.1 | 152 |
| | 5715e8f7 without marks | 12; 30 | 3.2 | 241 |
| | Default | 26 (23-26); 57 (49-60) | 2.7 (2.2-2.8) | 252 (246-255) |
| The cluster client, before the link without a socket | 3dd9de46 without marks | 66; 118 | 7.1 | 232 |
| | 5715e8f7 | 61; 103 | 2.3 | 273 |
| 3 nodes, 7,700/s | 3dd9de46 without marks | 3.5; 6.2 | 0.54 | 443 |
| | 5715e8f7 without marks | 2.3; 4.9 | 0.48 | 320 |
| | Default | 4.2 (3.7-4.2); 7.6 (6.5-7.7) | 0.51 (0.48-0.53) | 339 (339-344) |

Every latency and CPU goal is missed. The 24 nodes take 15 cores, and a write still takes 11 ms on tmpfs, so they probably wait for cores as well as for the disk. With 22 peers few messages share
a packet. The profile is flat: a third or more is system calls, and the Go scheduler and its monitor are under a tenth.

[A later trace](write-latency.md) isolates the causes.

**Each choice by itself.** 1f53ed49 and 352e5688 have the variants, and are reverted.

| Variant | Measured | Outcome |
| --- | --- | --- |
| Only the deletion of cycles (534a17a4), against the loop (123fbaaf) | 3 nodes, busy machine: 2.0 ms, 296 µs and 12 switches, against 1.7, 250 and 8.5 | |
| The busy loop parks in Go's poller, instead of blocking with its own processor | 3 nodes, two runs: 4.5 and 3.9 ms at 364 µs, against 4.3 and 3.7 at 313 | Only while quiet, or with `GOMAXPROCS=1` |
| The log's thread waits on an eventfd instead of a channel | 4.1 and 3.5 ms at 325 µs. On tmpfs and a busy machine, 0.73 against 0.98 ms | Chosen |
| Peers' sockets wait up to 0.5 ms for the running commit | 5.2 and 4.4 ms at 303 µs | Lost |
| At most one commit in 2 or 3 ms | 24 nodes: 23 to 25 ms, 250 µs | No gain |
| A pause of once or twice the commit's duration above 0.5 ms | 24 and 22 ms, 245 µs | Too little for what it costs a slow disk |
| At most one iteration in 0.25 to 1 ms | 24 nodes: 18 to 21 ms, 241 to 268 µs. For peers' sockets alone, 0.25 ms took 3 nodes on tmpfs from 0.73 to 1.6 ms | It helps only nodes that compete for cores |
| The loop submits the log's writes | `io_submit` blocks on a frozen file system | Not built |

**Wrong guess.** Short batches saved a third of the prototype's CPU time, and nothing here. CPU time mostly follows the number of idle cores, since each wake-up of one is costly: confined to 16 cores,
the same load took 155 µs, at 87 ms. A first comparison on 24 nodes was void, because one Go client saturated at 42,000 operations/s.

**Costs**, on a busy machine.

- Three nodes of one core on tmpfs saturate at 113,000 writes/s (110,000-117,000) with marks. With cycles and no marks it was 123,000 (118,000-135,000), and the prototype reaches 662,000 (659,000-701,000).
  So the share is 17%, against a goal of 40%. Tables, the log's files and the collector take a third of the time, and the codecs a sixth.
- TLS and decoding now share one thread with the protocol. Four nodes of three threads, offered 800,000 writes/s, served 341,000 and 530,000 in two runs, against 430,000 and 534,000. The excess got `TRYAGAIN`.
- An idle node with `GOMAXPROCS=1` is unchanged: 1.0% of a core, and 6.7 threads instead of 6.3. With three, it takes 1.5% instead of 1.3%, and 11 threads instead of 9 (one run).
- The power event of 400 nodes takes 3.3 s (3.1-3.5) to writable instead of 2.4 (2.4-2.8), on the idle machine. Eighty nodes on five cores attribute that to the marks, in two runs of each commit:
  1.7 s with or without cycles, 2.4 s with marks, 2.2 to 2.7 s with the loop, and 1.9 s with one sync.
