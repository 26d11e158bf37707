# A restore claims a time beyond the archive's end

**Found by** an independent test of the operator's tools. The store was down for a cluster's last 40 s. `restore --time` exited with 0, named no gap,
and lacked 1,900 of 2,100 writes.

**Cause.** The absence of later objects counted as the absence of later writes. A partition's last upload was compared only with those of other nodes.

**Fix.** A batch states a time at which its node had uploaded every committed entry of the partitions that it serves. A later `--time` is in a gap,
however short the outage. `archive sync` waits for such a batch for each partition. `restore` and `archive status` print the time that all partitions reach.
A tolerance of 15 s after the last upload lost: it would have kept the wrong answer for shorter outages.

**Test.** `TestRestoreReportsATimeBeyondTheEndOfTheArchive`.

**Cost.** A `--time` within the last 10 s of an idle node can be refused although no write is missing.
