# Each file of the archive's backlog stalls the live writes (row 4102)

**Found by** an independent test of the fix of [row 2141](row-2141-store-outage-leaves-a-gap.md), which had caused it.

**Symptom.** During an outage of the store, with disks of 40 MB/s, a small write took up to 1.4 s instead of 0.1 s.

**Cause.** A file of up to 60 MiB went to the device at once, and the log's syncs queued behind it on every copy.

**Fix.** The files are written and read in steps of 512 KiB, as tables are.

**Test.** `TestLargeSpoolFileIsWrittenAndReadInSteps`.

**Cost.** None measured.
