# A new copy receives unflushed entries above a fixed rate

**Found** on five processes with 64 MB of unflushed writes and `rebuild set --rate 2MB/s`. After two nodes were wiped, all eight partitions of 8 MB
were healthy within 5.2 s. Those two nodes may receive 21 MB in that time, and seven partitions had lost a copy.

**Cause.** The budget paces table blocks. Entries have only a window for each round trip (`getSendableSize`), which is no limit on a fast link.

**Open.** No fix was tried. It has to charge the source and the target, and to exempt returning copies and the entries that new writes add.
A learner that is slower than the writes never joins.
