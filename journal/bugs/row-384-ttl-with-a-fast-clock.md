# One fast clock made PTTL answer 0 for a live key

**Found by** an independent test of the fix in slightly-slow-clock-shortens-ttl.md, on real processes. With two racks up and one clock 1.9 s ahead,
`PTTL` answered 0 for a key with an absolute expiry, which lived for another 1.5 s.

**Cause.** The remaining time counted from the later of the two votes, but keys expire by the cluster time, which follows the earlier one.

**Fix.** It counts from the cluster time. The first 100 ms of the difference are still subtracted: correct clocks differ a little too, and `PTTL` would then exceed
the time that was just set.

**Cost.** While the votes differ by more, `PTTL` of a relative expiry can exceed the time that was set, as the key's life does. If the earlier vote is the wrong
one, its correction shortens the remaining time by up to 2 s. `PEXPIRE ... GT` still compares stored expiries, so 4,000 ms can count as later than 5,000 ms of an absolute one.

**Test.** `TestTTLIsTheRemainingTimeWhileOneVoteIsSlightlyFast`.
