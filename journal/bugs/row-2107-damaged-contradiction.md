# Row 2107: a damaged notice turns a stop into an alarm

**Found by** a code review, and reproduced in simulation. A copy finds committed entries that its partition lacks, stores a notice, and truncates its log. If both copies in that file were damaged
before the record had the contradiction, the next run raised only an alarm, and the partition served on without a report.

**Fix.** The name of the file repeats the node, the decrees, the ballot and the last time. An unreadable file with such a name still stops the partition. Its report has no keys; they are in quarantine.
3dd9de4 lists notices by their suffix, so it reads the new names.

**Test.** `TestDamagedNoticeOfAContradictionStopsThePartition`.

**Cost.** None.

The rest of this row is in [the report of returned writes](row-2107-returned-writes.md).
