# A rebuild erased the evidence against an image that returned later

**Found by** an independent test of the rebuild, by reading. Two scripts in the simulation confirmed it: two `--gone` nodes returned on cold backups, and
their partition was sealed without an acknowledged write or an approval.

**Cause.** A returning disk was checked against the suspended records only. The rebuild discarded the halted service's registrations and the runs in all
records, and an approval replaced the record of its partition.

**Fix.** The rebuild stores each run that it knows an unheard node to have had, with a bound on the entry that registered it. A returning disk of the same
generation that lacks the run, and has seen nothing beyond the bound, is an image. The current disk is still merged when it returns.

**Test.** `TestReturnedImageLacksTheRunOfTheHaltedService`, `TestReturnedImageLacksTheRunOfAnApprovedPartition`.

**Cost.** One more field in the stored state of cluster version 3.

The other direction, in which a returning disk exposes the images that were heard, is [rows 185 and 186](row-185-images-behind-a-gone-node.md).
