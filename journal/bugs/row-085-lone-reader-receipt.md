# A lone reader gave a receipt for a write on one disk

**Found by** an independent test of real processes. The primary and one backup lost power before their sync. The other backup sealed at the
entry, and answered the retry with a receipt. The write was on 1 of 3 disks.

**Cause.** An assembly commits the whole sealed log, and a retry got its receipt for any committed decree.

**Fix.** A replica remembers its committed point under the last open record (`node/replica/outcomes.go`). A lone reader gives receipts only up to
there. The router repeats any other retry until the partition opens or the write ends `UNKNOWN`.

**Test.** `TestLoneReaderGivesNoReceiptForAnEntryOnOneDisk`, and two mutants. The first case now ends `UNKNOWN`.

**Cost.** A write that is in flight when two replicas fail can take its whole timeout. The point is not stored, so a lone reader that restarts gives
receipts only from its checkpoint.

**What remains.** The reader still shows the entry. It cannot tell it from an acknowledged one whose commit it has not heard of, so it may not
hide it, and the brief requires it to serve reads. If that disk then lies and all metadata is lost as well, a value that was read, and never
acknowledged, is gone.
