# The metadata keeps the deletions that a record drops

**Problem.** A record must fit in one log record, so deletions beyond 1 MiB become one range, and key sets beyond 256 KiB are dropped. A copy that had missed them and was
then approved answered `DAMAGED` for the intact keys in those ranges, and its report had called them safe.

| Option | Result |
| --- | --- |
| A higher bound | Two keys of 4 KiB for each of 65,536 blocks are 512 MiB |
| Keep the block numbers without their keys (906d599) | Removed. It helped only a copy with the table, and repeated [a failed attempt](row-154-summary-of-deletions.md): the index gives a block's whole range, even if the primary has narrowed it |
| Keep the deletions outside the record, and fetch them one by one | Chosen. Exact with or without the table |

**Cost.** The metadata never drops such a deletion, because any former disk may need it. Each takes up to 384 KiB, and needs an approval. A server fetches one at each tick,
and flushes nothing meanwhile. Neither was timed.

**What remains** (known issue 154). A copy without the table loses the range of a deletion that has no key set. A set above 128 KiB could be stored in pages too, which was not built.
For the other causes the keys are unknown. The report lists each such range.
