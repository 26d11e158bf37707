# Commands of all types through one table

**Problem.** With only strings, twenty scan events moved 30 times their size, a counter took 11,456 attempts for 730 increments, and four of `valkey-benchmark`'s tests ran.
About 120 commands had to be added without a second copy for routing, access checks, `COMMAND` or the Go client.

## The table

A row is a name, a usage, read or write, and a function. The arity and the keys are derived from the usage, so they cannot disagree with it, and the comparison with Valkey draws its commands from the same text.
The Go client sends the same words, and has no method for each command.

Commands on strings keep their plain requests, which 56ceeca accepts in a roll. Inside `MULTI` they share the option parser, the condition and the reply's format with that path.

After a command's first error, it gets a key of a discarded transaction. That replaces a check after each parse, and the fuzzer asserts that a command with an error writes nothing.

The first comparison with Valkey 9.1 found three differences, all in the order or range of argument checks. It also found that Valkey's `LSET` accepts an index of 2^63 - 1, which Salvor does not copy.

## Members in the order of their hashes

| Order | Cursor of `HSCAN` | Random member |
| --- | --- | --- |
| By name | A table of cursors on each node, as for `SCAN` | Biased by the names |
| **By 31 bits of a hash, then by name** | The hash itself, valid on every node | A seek |

The price is 4 bytes an element. A random choice uses a seed in the request, because a run that has missed a record is repeated and must read the same ones.

**Wrong guess.** `SPOP` first started each pop at a new hash of the set's length. The next start then depends on the last result, so 32 pipelined pops on a set in tables awaited 32 blocks one after
another, and always ended in `TRYAGAIN`. It now sweeps the set from a position in the header. `ZPOPMIN` keeps a lower bound there for a like reason: it would otherwise pass all of its own deletes.

## Order in a pipeline

A connection has one request at a time for each key. For an operation on several keys:

| Option | Result |
| --- | --- |
| A queue for each hash tag | Plain `SET`s of one tag would wait for each other. Not built |
| A placeholder in each key's queue | Each refusal must wake the other queues. Not built |
| **The operation joins the one queue that its keys have, which then serves them all** | If they have two, the connection waits until one is empty |

Commands that wait in one queue are concatenated into one transaction, or a pipeline on one key would advance by one command per commit. If that is refused for its content, each is sent alone.

`MGET a b` as two requests could see half of a transaction. From cluster version 4 the keys of one partition share a request. That was not meant to be faster, but `MGET` of 100 keys in 48 partitions
went from 1,310-1,345 to 775-783 µs of CPU time. With 10 keys it is unchanged.

A refused `WATCH` aborts the next `EXEC`, unlike in Valkey: a pipelining client has not read the refusal, and would update without a check.

## Rates

Two runs each of `bench/commands.sh` on five cores and a RAM disk, beside other work. The CPU time is that of all three nodes.

| Change | Row | Before | After |
| --- | --- | --- | --- |
| The replies `OK` and `QUEUED` wait for that of `EXEC`, if further input has arrived | Event and status, no pipeline | 171-174 µs | 157-159 µs |
| The primary keeps a reply buffer of 1 MiB and sizes its list of elements; the forwarding node parses lengths by hand, and copies a reply once instead of twice | `LRANGE` of 100, pipelines of 16 | 27,000-29,000/s, 82-88 µs | 48,000-51,000/s, 42-45 µs |
| Elements from tables are copied into shared chunks, not one allocation each | The same with `CHECKPOINT=1` | 18,000/s, 92 µs | 26,000-27,000/s, 70 µs |

`LRANGE` had the highest CPU time, and a fifth of its profile was the growth of slices. The parts of the second change were not measured apart. On an idle machine with a disk, and with other changes in between,
it raised the rate only from 15,000-22,000/s to 23,000-25,000/s, probably because the list was in tables by then. That led to the third.

`LPOP` of one list is now the furthest from Valkey, by a factor of 3.9. Once its items are in tables, half of its time on the event loop is in runs that are repeated after a load.

Not done: streams, so `valkey-benchmark` stops at `XADD` unless `-t` selects its tests.
