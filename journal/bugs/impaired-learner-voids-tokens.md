# A slow node made every approval token stale

**Found by** an independent test of the core. With a lost block and a slow backup, the record changed 17 times in 10 s, and five approvals of five were refused.

**Cause.** An impaired node may follow the primary to salvage a lost block. That learner was then promoted, and dropped again as impaired.

**Fix.** An impaired learner is never promoted.

**Test.** `TestImpairedNodeFollowsALostBlockWithoutJoining`.

**Cost.** Until the block is repaired or approved, the partition's writes wait for that learner. With a disk latency of 200 ms, the reproduction's mean write took
295 ms, and 35 ms during the loop.
