# Row 4303: slow disks cost a rebuild its proof

**Found by** an independent test of the core; 3dd9de4 has it too. With 800 metadata entries since the last snapshot and 4 ms for each disk operation, `meta rebuild` called intact disks damaged,
and `--force` needed an approval for every partition.

**Cause.** A node read each frame with its own requests to the device. The leader repeats a request every second, and the node ran every repetition, so the next request waited behind those for more
than its timeout of 10 s. The rebuild then reported that timeout as a fault of the disk.

**Fix.** A reply has the entries of one segment, which the node reads at once. It ignores the repetition of a request that it has queued. A timeout has its own cause, `timeout`, with the advice to repeat the command.

**Tests.** `TestEntriesCostOneReadForEachSegment`, `TestRepeatedReadIsAnsweredOnceWhileItWaits` and `TestRebuildCallsNoSlowDiskDamaged`. On real processes, the rebuild is now proven with 10 ms and
800 entries, and with 250 ms or 1 s and 30 entries. It took 0, 2 and 10 s.

**Cost.** None.
