# Client routing and retries

## Problem

Time to writable is measured through the client, so it must add no delay when 42,000 routes change at once.
It must also know, for each failed write, whether a node may have received it. The CPU budget is about 2 µs
per request at high load.

## Design

- Each pending call is in an intrusive list of its partition and in one timer heap. A route change visits
  only the calls of that partition. Changing 48,000 routes with 100,000 writes waiting took 197 ms until the
  last acknowledgement, against fake nodes in the same process (one run).
- The client does not use the transport's send queue, because bytes in that queue cannot be recalled. Calls
  stay in the router until a writer takes them, and a batch whose write fails is incomplete, so it is safe
  to retry.
- The back-off is a quarter of the time already waited, from 1 ms to 100 ms, and a route change resets it.
  A failed dial backs off per node, not per call.
- A write in flight ends as UNKNOWN 250 ms after its partition moves. Otherwise a closed-loop caller would
  wait the full 5 s for a frozen primary that was replaced after 1.5 s. Retries have since
  replaced this ([exactly-once-writes.md](exactly-once-writes.md)).
- Calls that wait for dead nodes may fill only half of the pending limit. At 900,000 writes/s they would
  otherwise fill it in under a second, and exclude the healthy partitions.
- All members are asked for routes in parallel, so a frozen member costs a new subscriber nothing. Opening a
  client and its first write took 6.5-14 ms with 48,000 routes (five runs).
- The first plan was to take routes from any member when there is no leader. A member that restarts alone
  has only its last snapshot, and routes carry no revision, so its table would replace a newer one. A member
  without a leader is now used only by a client that has no routes yet.

## CPU per request

Open-loop 256 B writes from one goroutine, with at most 4,096 pending, to three fake nodes in another
process. CPU time is the client process's, kernel included. Variants ran alternately, three times each, on a
32-core machine with a load average of 11-18 from other work, so the spread is wide.

| Setting | Write at once (chosen) | Yield before the write | Hold small batches |
| --- | --- | --- | --- |
| Saturated, GOMAXPROCS=1 | 1.4, 2.2, 3.1 µs | 1.8, 2.4, 3.5 µs | 1.8, 2.2, 3.4 µs |
| Saturated, GOMAXPROCS=8 | 7.5-8.0 µs | 8.2-8.5 µs | 7.1-7.9 µs |
| 100,000/s, GOMAXPROCS=8 | 19-20 µs | 20-21 µs | 20 µs |
| Saturated, GOMAXPROCS=8, nodes answer after 2-3 ms | 7.4-8.0 µs, p50 3.9-4.1 ms | not run | 6.0-6.5 µs, p50 5.9-6.3 ms |
| 100,000/s, GOMAXPROCS=8, the same nodes | 11-15 µs, p50 2.9-3.1 ms | not run | 10-11 µs, p50 3.8-4.2 ms |

"Hold" delays a batch that is smaller than half of the calls in flight until the next response, or for 1 ms.
It saves up to a fifth of the CPU and adds 1-2 ms to the median, so it was not kept. Neither variant was
committed: each is a few lines in `flushQueue`.

The budget is about met on one thread, and missed by a factor of four on eight. The profile on eight threads is
flat: system calls, scheduler wake-ups and garbage collection take 10-15% each, and map, heap and list
operations most of the rest, probably as cache misses between cores. A load generator gets the most
requests per CPU-second from several processes with a low GOMAXPROCS.
