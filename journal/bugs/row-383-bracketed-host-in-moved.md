# On IPv6, a key failed for ioredis in every attempt

**Found by** an independent test of the fix for row 380, on real processes. With four nodes on `[::1]` and two stops, ioredis 6.2.0 got `TRYAGAIN` in 9 of 12 runs.
In 5 of them, one key failed in every further attempt.

**Cause.** `MOVED` named the host `[::1]`, and `CLUSTER SLOTS` the host `::1`. ioredis took them for two nodes, and kept the connection that refuses the redirected key.

**Fix.** `MOVED` has the host without brackets, as in Redis. It costs nothing.

**Test.** `TestRedirectionHasTheIPv6HostOfTheSlotMap`.
