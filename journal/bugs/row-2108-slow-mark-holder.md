# Row 2108: a proof by one mark skips a live holder

**Found by** a review of the journal, and reproduced in simulation. The disks of a node and of one of its holders lose a write. A second holder runs and has the higher mark, but answers late. The seal
took the first mark for a proof, and lost the write.

**Cause.** A proof awaited live holders for 500 ms from its fence. A lone witness waits 2 s anyway, so a holder that was slow, or had just registered, was not awaited at all.

**Fix.** A proof that rests on a mark alone waits for each live holder without a deadline, unless that holder is impaired or has a local error. Proofs from two witnesses keep the deadline.

**Test.** `TestProofByAMarkHearsEveryLiveHolder`. `TestMarksOfTwoWitnessesStopThePartitionAcrossTheSeal` had used this bug to delay a mark, and now cuts the power of that holder.

**Cost.** A lone witness serves only once its slowest working holder has answered. If only the restored holder runs, the case is still U3.
