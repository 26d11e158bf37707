# Stopping a partition that is known to be wrong

**Problem.** After two lying disks or a wrong metadata restore, a copy could return with committed writes that its partition lacked.
It raised an alarm that a restart cleared, and the partition went on serving.

**The stop is a flag in the record, and no seal.** The writes are lost already, and the history has moved on, so there is no position to
decide. The copies keep their roles, the rebuild continues, and the approval only clears the flag. Its token leaves out the epoch,
which changes while the returning copy catches up.

**The copy stores its finding before it truncates.** The truncation erases the evidence. Keeping the log until the leader has recorded
the finding would need no file, but under cluster version 2, where no record can hold it, the copy could never rejoin. The previous
program ignores the notice file, so version 2 has a lasting alarm, and the stop follows `upgrade finalize`.

**Which approvals count.** A seal inherits the flag of an approved seal that it subsumes, which would excuse a later loss at the same
position. So a decree above `LostThrough` is never taken as approved.

What the tests found:

- A backup stored each entry with the committed point of the previous message, so after a power cut it knew one write fewer to be
  committed than it had been told. It now applies the point first.
- The random simulation asserts that no partition stops. It found an assembler that had missed the reopening, fetched a checkpoint beyond
  its seal, and took that for a digest conflict. Before, this had been a needless reset with an alarm. After the fix, 50,000 schedules had no stop.
- The history checker took the reused decrees for duplicate receipts. A report now has `last_ballot`.
