# Row 3014: `MGET`, `EXISTS` and `DEL` failed during the finalization

Found by an independent test of upgrades.

**Symptom.** While one primary had not heard of version 5, for 0.25 s, about 280 such commands got a permanent `ERR`.

**Cause.** A node that has heard of it sends the keys of a partition as one transaction, which the primary refused as invalid.

**Fix.** Before version 5, a transaction of one plain command on several keys gets `TRYAGAIN`, which the router retries. Delaying the grouping instead would leave those commands non-atomic after the finalization.

**Cost.** At version 4, `MULTI` with only such a command gets `TRYAGAIN` at its timeout, instead of `ERR` at once.

**Test.** `TestGroupOfKeysAwaitsTheFinalization`.
