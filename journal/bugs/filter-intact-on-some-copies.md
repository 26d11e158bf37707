# An approval deleted keys that another copy could read

**Found by** the simulation's compaction schedules.

**Symptom.** Each copy of a one-block table had one flipped bit. The approval deleted 181 keys of the reported range that had been readable.
On real processes, with a table of 2 updates above 2,000 keys, it deleted 2 or all 2,000, depending on which node had the intact filter.

**Cause.** A filter segment has its own checksum, and reads use it inside a bad block. But a repair moved only whole blocks, and
[a deletion carries](small-table-approval-deletes-range.md) the segments of the primary. Without its own, the primary deleted the whole range.

**Fix.** A holder answers a request for a bad block with the intact segments in it, as an unverified extent. The receiver writes each one whose
checksum holds into its own copy, or keeps it in memory if that sector is unreadable. Every repair and fetch does so, including the one before a
deletion. If the block then matches its digest, it is repaired. No message or file format changes.

**Tests.** `TestFilterOfALostBlockIsRepairedFromAnyHolder`, `TestReceivedFilterSegmentCompletesABlock`, `TestReceivedFilterSegmentNeedsItsChecksum`.
Of 2,000 compaction schedules on c992270, seeds 773, 1883 and 2406 fail without the fix and pass with it. The case on real processes now loses no key. With the records bad on every copy too, it loses the 2.

**Wrong step.** The schedules were first changed to zero the block, which hid the bug. They flip a bit again.

**Limit.** A segment that only an unreachable node has does not narrow an approval.

**Cost.** While a block with filter segments is lost, each retry (every 2 s) moves that block from each holder and syncs the file. Up to 2 MiB of memory.
