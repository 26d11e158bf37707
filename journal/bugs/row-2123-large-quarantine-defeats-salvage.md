# A donor with a large quarantine never salvaged (row 2123)

**Found by** an independent test of the core, on 3dd9de4.

**Symptom.** A donor had about 725 items on a disk with a latency of 10 ms. It salvaged nothing, and the approval deleted 24 keys that it held.

**Cause.** Each request read every item from the device. The primary waited for 2 s, and took the silence for a donor without data.

**Fix.** A donor reads each item once, and keeps it for a minute or two after the last request. A late reply starts the next round at once, and raises that donor's timeout to 30 s.
The timeout [delays a deletion](row-2121-silence-taken-for-absence.md).

**Test.** `TestSlowDonorSalvages`. The first case salvages every key before the approval.

**Cost.** While a block is lost, a donor keeps the entries of that partition's items in memory. It formerly loaded them for each request.
