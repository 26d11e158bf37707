# A second rebuild's report ends below the writes since an unseen first one

**Found by** an independent test. No node that a second `meta rebuild --gone` heard had seen the first. Its report matched 0 of 50 lost receipts.

**Cause.** The decree limit counts earlier rebuilds by the terms on the heard disks, so both rebuilds choose the same one.

**Partial fix.** `diagnose --keys` ignores the upper end of a rebuilt record's pending report. The printed and the approved range are still too short.

**Rejected.** No finite limit that depends only on the heard disks is correct: an unseen rebuild can have heard the same, and continued above it.
A limit from the wall clock does not fit, since each step takes 2^44 decrees. An approved report without an end needs a bound on ballots (row 243).

**Test.** `TestSecondRebuildWithoutAWitnessOfTheFirst`.
