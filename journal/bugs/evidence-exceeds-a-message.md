# Evidence exceeded the size of a message

**Found by** a review, and by an independent test of the core. With 10,000 lost blocks and keys of 4 KB, `diagnose` reported no reachable copy of a partition that served reads.

**Cause.** A node sends the evidence of all partitions in one message, with two keys for each lost block. Above 64 MiB the connection closes.

**Fix.** Above 16 MiB, the largest evidence gets shorter bounds that contain the same keys, and fewer known keys. Omitting blocks was rejected: the report would understate the loss,
and its token would depend on the other partitions.

**Tests.** `TestEvidenceOfManyLostBlocksFitsInAMessage`, `TestLimitedEvidenceCoversTheKeysOfEveryLostBlock`. The first case now reports every block.

**Cost.** Such a report has wider ranges. An approval still deletes only the blocks' keys.
