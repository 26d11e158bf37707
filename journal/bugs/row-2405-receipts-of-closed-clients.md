# Row 2405: receipts of closed clients caused a loop of checkpoints

Found by an independent test of the clients.

**Symptom.** 24 short import jobs wrote 2 GB on each node for 360,000 one-byte values, and a sixth of the writes failed.

**Cause.** A writer's last receipts stay for a minute, up to 16,384 in a partition whatever its share of the memory. Each install entry repeats them, so a checkpoint freed nothing.

**Fix.** Receipts get a quarter of the partition's share, and at least 256 stay. The oldest become omissions, as they did beyond the fixed bound.

**Cost.** A retry whose receipt is omitted ends `UNKNOWN`. With 360 copies and the defaults, that starts at about 1,700 unanswered writes of one partition.

**Test.** `TestReceiptsOfClosedClientsTakeAPartOfTheMemoryShare`.
