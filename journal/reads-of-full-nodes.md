# Reads of full nodes

**Problem.** At 3.6 TB a node, an uncached `GET` of 3dd9de46 took 15 read calls. `strace` and `perf` on `bench/full-node.sh 10000`:

| Part of one `GET` | Calls | Share of the node's CPU time |
| --- | --- | --- |
| A filter segment of each run | 8 | 14% |
| Footer, metaindex, properties, both levels of the index, digest pages, data | 7 | 33% |
| Opening tables, of which 1,024 stayed open | 5 opens | 19% |

## Roofline

A node has 12.3 billion records in 880 million blocks and 29,000 files, so 16 GB is 10 bits a record.

| In memory | GB | Saves |
| --- | --- | --- |
| Filters of all runs but the oldest | 4 to 5 | A read for each of ten runs |
| Filters of the oldest run | 21 | Nothing for a present key |
| Top level of each index, and the digests of its other blocks | 0.6 | Five reads |
| The rest of the index | 39 | One read |
| Digests of the data | 14 | One read |

The first and third rows fit, which leaves three reads: index, digest page and data. Only a primary serves reads, so a node usually needs a third of this.

## The third read

| Option | Result |
| --- | --- |
| Cache 8 bytes of each digest | Not built. It needs no change of the files, but 7 GB more, and a read of 14 GB after each start |
| A checksum of each data block's records in its index entry (a8ef038b) | Two reads, and right answers. But a key in the intact part of a bad block stayed readable, and the approval of that block then deleted it. The damage tests and the history checker refused that |
| The first 8 bytes of each block's digest in the following index entries (2a741dec) | Exact again. A digest covers its partition, so the benchmark's shared extents matched only in one partition: 3.4 reads |
| A hash of each block's content there | Chosen: 2.1 reads. The entry itself is bound to the file and the offset |

The hashes are a Pebble block property, which 56ceeca ignores, so they need no format number and no gate. The last two entries of an index block have no following ones, and use the page.

## Which filters to cache

Cached segment by segment, the largest newer run's filters would take an hour of lookups to load (calculated). Loaded whole at the first use, they would cost 1 MB a lookup
once they do not fit. A filter is therefore loaded after its segments have cost as much, and only in place of one that was idle meanwhile. That selects by run age without
knowing it, and adapts to a smaller cache. After a start, a node needs about 30,000 lookups of 5 reads each to get there.

## CPU time

A cursor over Pebble's block decoders replaces its reader and cache. The reader lived as long as the descriptor, allocated each block, and could not be asked for a lookup without I/O.
One run each, on reserved cores of a busy machine:

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The cursor, the hashes, and caching a block only at its second read | `BenchmarkRead`, uncached, 256 B | 29 µs, 23 kB allocated | 9.7 µs, 0.9 kB |
| | The same, 64 KiB | 120 µs | 48 µs |
| | A scan of 1,000 keys | 1,020 µs, 86 reads | 560 µs, 26 reads |
| Whole filters | An absent key | 4.6 µs | 1.3 µs |
| A scan sorts only the unflushed entries that its page can need | 10 keys, beside 900 such entries | 161 µs | 48 µs |
| Reused goroutines, whose stacks have grown | `GET` at 3.6 TB from the page cache | 207 µs | 193 µs |

**The goal of 60 µs is missed**: [316 µs](../docs/performance.md#full-nodes) with ten threads a node. With two, at the same 2,250 a second a node, an uncached `GET` took 236 µs, and one that reads no table 97 µs, both with the scrub that was running. Of the difference, the two
`pread` calls through XFS and a loop device take about 50 µs, and the processor's cache misses in eleven filters about 20. Much of the rest is waking threads. Not tried: submitting
the reads from the event loop with asynchronous direct I/O, which would give up the page cache.

A later profile (`perf`, 360 GB a node, 254 µs for an uncached `GET`, on reserved cores of a busy machine) found no single cost to remove. The two `pread` calls alone take 24%, or 61 µs, and a `GET` that reads no table 80 µs.
The filters take 9%. They are tested twice, on the event loop and on the worker, and saving one of those was not built. The goal therefore needs batches of requests and of reads, which 2,250 requests a second do not form.

A third profile (360 GB a node, five reserved cores, 6,750 a second) gave 200 µs, and 78 µs without a table read. `pread` took 20%, the scheduler 12%, the cached filters 9% and the reply 7%. No function of the tables
exceeds 3.5% by itself, so nothing was changed.

## Memory table

A larger table lengthens the start ([checkpoint interval](checkpoint-interval.md)), so memory only lowers it: to a sixteenth of the node's share. An overload and the archive can each hold twice its size, and the heap grows by 75%.
A value `auto` was rejected: 56ceeca would read it as a table of 0 bytes, and an upgraded cluster would keep its explicit 96 MiB.
