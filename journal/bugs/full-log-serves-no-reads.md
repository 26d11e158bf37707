# Full disks stayed dead once their reserve was gone

**Found by** a review, and shown in the simulation. Another program took the space that a start had freed, and after a power cut three intact copies served no read.

**Cause.** An assembly waited for the log record that verifies its tail. [The reserve file](row-127-full-disks-and-power-cut.md) only made room for that record.

**Fix.** A log that is out of space completes the assembly without it. A sealed partition needs no verified tail, and the record still
precedes every later entry.

**Tests.** `TestFullLogsServeReadsAfterAPowerCutWithoutTheReserve`, and a mutant. Reads no longer show whether a start empties the reserve, so
`TestStartOnAFullDiskStoresItsRecordsInTheReserve` does.

**Cost.** None.
