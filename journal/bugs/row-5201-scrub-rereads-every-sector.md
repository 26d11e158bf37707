# A scrub is slow on a disk with unreadable sectors (row 5201)

**Found by** an independent test of disk faults.

**Symptom.** With a disk latency of 2 ms, the scrub of 90 MB took 9.7 s with 100 sectors that answer `EIO`, and 0.8 s with 100 flipped ones.

**Cause.** After a failed read of 512 KiB, each of its 128 sectors was read alone.

**Fix.** The read is repeated in parts of 32 KiB, and only a failed part sector by sector: 25 reads instead of 129. A bisection needs 15, but 8 of them fail, and a real device may retry each for seconds.

On real processes the same scrub then took 3.7 s.

**Test.** `TestOneBadSectorOfALargeReadCostsFewReads`.

**Cost.** A bad sector fails three reads instead of two.
