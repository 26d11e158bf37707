# A full log kept a side file that it no longer needed

**Found by** a review, and shown by a test of the log.

**Cause.** A reclamation needed two used segments, and a full log fills no second one. So a large side file stayed after its entries had gone.
A reclamation would also have kept the whole file, as a spare.

**Fix.** While space is short, the log rewrites a side file of which under half is still needed. It deletes one that is too large for a spare.

**Test.** `TestSideFileOfFlushedRecordsIsReclaimedOnAFullDisk`, and a mutant.

**Cost.** Another program can take the freed space before the log replaces its spare.
