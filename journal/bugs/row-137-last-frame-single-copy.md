# The last Raft frame kept one copy for good

**Found by** an independent test of the Raft files. After a bad last sector and a start, one more bad sector lost entries.

**Cause.** The start cut off the invalid second copy as a torn tail. The scrub looked for invalid copies, and did not count the valid ones.

**Fix.** The scrub counts them.

**Test.** `TestScrubRestoresTheSecondCopyOfTheLastFrame`. The original script passed before this fix, although the cause was unchanged.

**Cost.** None. The frame has one copy until the first scrub, 30 s after the start.
