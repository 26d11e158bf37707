# Row 5301: a bulk-loaded collection failed for seconds after a failover

**Found by** an independent check of a record of requests. After 2 million `SADD` members and one crash, the first write took 5 to 6 s, and ended `UNKNOWN` or `TRYAGAIN`.

**Cause.** A backup [builds no index](row-3009-first-read-indexes-the-log.md) of its log, and only bytes started a flush. One partition could hold 3 million small operations, each of which takes about 3 µs to index.

**Fix.** A primary flushes once its own index has 262,144 keys and operations on elements. An index on the backups was rejected, because it would add to every write there.

**Test.** `TestManySmallOperationsCauseAFlush`. On real processes, the first write after the crash then took 0.5 s, in one run on a busy machine.

**Cost.** A partition that gets most of a node's operations on collections flushes smaller tables, of about 8 MB.
