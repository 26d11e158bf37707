# One disk once held 1.2% fewer values

**Found by** an independent test, after a cold start with the members last. Every read was right, and it did not recur in 17 runs.

**Cause: not established.** No data of that run is left. Two known behaviours would show the same: an [assembler that emptied itself](row-084-assembler-discards-copy.md),
which is fixed, and a third copy that was still a learner when its disk was read.

**Test.** `TestEveryCopyIsCompleteAfterAColdStartWithTheMembersLast` cuts the power under load, starts the nodes before the leader, and requires every acknowledged write from one disk
alone, which varies with the seed. It passed with 200 seeds, and has never failed, so it shows no fix.

**Closed.** It was very likely an error of the check, which searched compressed tables for the values. A corrected check finds none missing.
