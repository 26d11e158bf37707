# A new leader dropped the only live witness

**Found by** an independent test of real processes. C was being decommissioned, and its replacement had just joined, when the other three nodes and the leader
died. The next leader dropped C, and all 1,000 reads were refused.

**Cause.** The write set counted as complete without C, on three members that were [only presumed alive](row-105-recover-false-success.md). Balancing took the same path.

**Fix.** One guard in `planServing` precedes every step of upkeep, and balancing waits too.

**Test.** `TestNewLeaderKeepsADecommissionedWitnessBesideUnheardMembers`. The first case now serves every key. **Cost:** such a drop comes up to a lease later.
