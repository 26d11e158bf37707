# Minutes without the store leave a gap in the archive (row 2141)

**Found by** a review of the stated limits, from reading the code. A simulated outage already showed the gap, and its test expected it.

**Symptom.** After about four minutes without the store, at 2,250 writes/s, the times of the outage could never be restored, although the disks had room.

**Cause.** The backlog lived in memory, and dropped what exceeded twice `memory_table_size`.

**Fix.** The excess goes to files (`backlog.Spool`), which the node uploads like entries that no server claims. The log keeps an item until its file is durable, and `archive sync` awaits the files.

**Invariant.** The files never take the space of live writes. They grow only while they're smaller than the spare space, and the newest go first, since an entry after a missing one restores nothing.

**Tests.** `TestLongOutageOfTheStoreLeavesNoGap`, `TestSyncAwaitsTheSpool`, `TestSpoolYieldsItsSpaceAndLeavesAReportedGap`.

**Cost.** During a long outage every copy writes each entry once more, and afterwards up to three nodes may upload it. While a slow disk writes a file, up to twice `memory_table_size` more
stays in memory. It needs version 5. [Row 260](restart-leaves-archive-gap.md) rejected a file for each flush, which would delay the install; these files hold only the excess, and nothing waits for them.
