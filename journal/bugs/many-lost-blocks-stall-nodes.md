# Thousands of lost blocks stalled each primary

**Found by** an independent test of the core. With 25,000 lost blocks in one partition, nodes were declared down 12 times in 40 s, writes to an intact partition failed, and each
failover voided the approval's token.

**Cause.** Each salvage attempt compared every lost range with every lost block of the donor, on the event loop. A deletion and a rewrite had such loops too, and each tick sorted
all lost blocks several times.

**Fix.** Ranges are joined into a sorted set, and lists of blocks are searched by bisection. A file keeps its sorted blocks, and a tick only counts them.

**Test.** `TestWorkForLostBlocksIsNotQuadratic`. The first case now has no failed write and no node down. It needs the two approvals that the manual describes for so many blocks.

**Cost.** About 80 bytes of memory for each lost block.
