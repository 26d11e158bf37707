# The drill `bad-sectors` found no log sector to damage (row 464)

**Found by** CI with the race detector, at a load of about 110. The step failed before it injected its fault: "n0 has 0 log sectors".

**Cause.** Each rack had a fixed share of the sequences since the checkpoint, and n0 had logged no value of its 0.6 s. The cluster was not healthy just after that time.
Whether only n0 or every node missed those writes is unknown.

**Fix.** The periods divide the writes that were logged, and rotate among the racks until each node has a sector in its own. They stay disjoint, and each node still needs damage.

**Cost.** One sort of the surveyed sectors.

**Test.** `TestEveryNodeHasItsOwnPeriodAfterAStall` has both cases.
