# A summary of deletions keeps its blocks

**Problem.** A record must fit in one log record, so deletions beyond 1 MiB become one range. A copy that had missed them and was then approved answered `DAMAGED` for
the intact keys in that range, and its report had called them safe.

| Option | Result |
| --- | --- |
| A higher bound | Two keys of 4 KiB for each of 65,536 blocks are 512 MiB |
| Keep the deletions outside the record, and send them in pages | Exact for every copy, but the metadata grows by up to that size, and the replica must apply them in stages. Not built |
| Keep the block numbers without their keys | Chosen. A copy with the table finds the keys in its own index |

A copy without the table still loses the range (known issue 154). Its report now lists that range.
