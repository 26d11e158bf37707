# An interrupted overwrite of a log file was not repaired

**Found by** an independent test of the [check for overwritten logs](log-overwritten-in-place.md).

**Symptom.** The first half of an older segment was written over the current one on all three running nodes. After a restart, 20 acknowledged
writes were intact nowhere. The partition stopped as `damaged`.

**Cause.** The check read only the header copies, which are at the end of the file.

**Fix.** It also reads the last data sector, and that of the previous check, since a write may follow the overwrite. An overwrite that changes
neither is a range of bad sectors. Only a read of the whole log finds that, which a scrub does and a check every 2 s cannot.

**Test.** `TestInterruptedOverwriteOfASegmentIsRewritten`, and two mutants.

**Cost.** Three reads instead of one in each check of a file that has grown.

**Still open (row 222).** A later independent test overwrote frames between two writes of one check period. The check reads neither of their sectors
(`TestInterruptedOverwriteBetweenTwoWritesIsMissed`).

**An attempt that failed.** Each check read the whole log. That test then found no loss report, and the other tests of the log, the node and the incidents passed.
But an idle node with 104 to 112 MiB of log read 44 to 49 MB/s instead of 0.3, in three alternating runs on tmpfs. For 400 such nodes on one device
that is 18 GB/s or more (modelled). It also only shortens the exposure to one check period, so it was not kept.

**No check closes it.** Take the moment after a node's last read of a sector.

1. Another program overwrites that sector on every copy, and the power fails.
2. Nothing happens to the sector.

Up to the power cut the nodes have read the same in both, and execution 2 requires them to acknowledge the write. After execution 1 no disk has it. The partition
must then stay unavailable with a loss report, as it does.
