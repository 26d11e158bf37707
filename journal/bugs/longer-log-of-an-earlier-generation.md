# A longer log of an earlier generation passed as the node's own

**Found by** a review of the short-log rules, and then a scripted simulation. A node had registered on a short image, and got back a longer,
still incomplete `log/`. It continued its new generation with a verified tail, without any record of that generation.

**Cause.** The log was compared with the identity's last logged run only if it ended early.

**Fix.** A log without holes that lacks that run is refused, whatever its length.

**Tests.** `TestLongerLogWithoutTheLastRunIsRefused`.

**Cost.** None.
