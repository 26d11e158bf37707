# Row 3007: the manual's rule for expired keys emptied live collections of a downstream copy

Found by an independent test of the feed.

**Symptom.** A consumer resumed after 66 s, and removed 7 of 8 hashes whose expiry had been extended meanwhile.

**Cause.** The rule compared an expiry with "the feed's `time`". Partitions have no order among them, so one partition's backlog passed that time before another's extension arrived.

**Fix.** The rule uses the time of the key's own partition. The code is unchanged.
